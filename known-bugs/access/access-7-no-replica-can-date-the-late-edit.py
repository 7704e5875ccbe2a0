"""access-7: an edit that reached the cluster after its author's revocation must be held, also if every node is rebuilt before an admin syncs.

Control: they are only restarted.
"""
from crew import *

with Rig() as rig:
    admin = rig.admin
    stolen, mate = rig.device("stolen"), rig.device("mate")
    stolen.put("report", {"verdict": "unfit"})
    settle(stolen, mate)
    admin("org", "revoke", "stolen", "--offline")
    courier(admin)
    stolen.put("report", {"verdict": "forged by the thief"})
    hand(stolen, mate)
    mate.sync()
    time.sleep(5)
    for node in range(3):
        run("cluster", "stop", "--dir", rig.cluster, "--node", node)
        if not CONTROL:
            shutil.rmtree(rig.node(node) / "data")
        rig.start(node)
        run("cluster", "wait", "--dir", rig.cluster, "--timeout", 90)
    settle(admin, mate)
    seen = admin.shows("report").strip()
    verdict("forged" not in seen, f"after the removal, the administrator shows {seen}")
