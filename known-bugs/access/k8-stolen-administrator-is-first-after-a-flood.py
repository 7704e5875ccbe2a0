"""K8: all nodes' folders are lost, and restored to before a stolen administrator's tablet was revoked. It must not be served.

Control: the standing administrator syncs first.
"""
from crew import *

with Rig() as rig:
    admin = rig.admin
    stolen = promoted(rig, "stolen")
    nodes = sorted(rig.cluster.glob("node-*"))
    admin.put("report", {"note": "not yet on the stolen tablet"})
    admin.sync()
    for node in nodes:
        run("backup", "create", "--dir", node, "--to", rig.dir / f"backup-{node.name}")
    admin("org", "revoke", "stolen")
    admin.sync()
    rig.stop_cluster()
    for node in nodes:
        shutil.rmtree(node)
        run("backup", "restore", "--dir", node, "--from", rig.dir / f"backup-{node.name}")
    run("backup", "confirm", "--dir", nodes[0])
    run("cluster", "up", "--dir", rig.cluster)
    if CONTROL:
        run("backup", "confirm", "--dir", nodes[0], "--administrator", json.loads(admin("status", "--json").stdout)["device_id"])
        admin.sync()

    done = stolen.try_sync(40)
    seen = stolen.shows("report").strip()
    verdict(not seen, f"the revoked administrator's sync exits with {done.returncode}, and it shows {seen or 'nothing'}")
