"""All of a revoked device's saved work stays, also if the cluster is restored before an admin of the space has removed it.

Control: no restore.
"""
from crew import *

with Rig() as rig:
    admin, anna, mate = rig.admin, rig.device("anna"), rig.device("mate")
    nodes = sorted(rig.cluster.glob("node-*"))
    for node in nodes:
        run("backup", "create", "--dir", node, "--to", rig.dir / f"backup-{node.name}")
    anna.put("report", {"hull": "cracked"})
    settle(anna, mate)
    admin("org", "revoke", "anna", "--offline")
    courier(admin)
    if not CONTROL:
        rig.stop_cluster()
        for node in nodes:
            shutil.rmtree(node / "data")
            run("backup", "restore", "--dir", node, "--from", rig.dir / f"backup-{node.name}")
        run("backup", "confirm", "--dir", nodes[0])
        run("cluster", "up", "--dir", rig.cluster)
    for device in mate, admin, mate:
        print(f"{device.name}:", said(device.sync()))
    shown = mate("doc", "get", rig.space, "report", allow=ANY)
    verdict("cracked" in shown.stdout, f"the saved report, on the shipmate's tablet: {said(shown)}")
