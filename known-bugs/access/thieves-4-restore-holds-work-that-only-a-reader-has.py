"""thieves-4. All of a revoked device's saved work stays through a restore, also if only a reader has it.

Control: the shipmate is a writer.
"""
from crew import *

with Rig() as rig:
    admin, anna, mate = rig.admin, rig.device("anna"), rig.device("mate", "writer" if CONTROL else "reader")
    nodes = sorted(rig.cluster.glob("node-*"))
    for node in nodes:
        run("backup", "create", "--dir", node, "--to", rig.dir / f"backup-{node.name}")
    anna.put("report", {"hull": "cracked"})
    settle(anna, mate)
    admin("org", "revoke", "anna", "--offline")
    courier(admin)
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
