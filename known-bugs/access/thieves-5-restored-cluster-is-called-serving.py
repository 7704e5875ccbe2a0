"""While a restored cluster serves nobody until an administrator has synced, 'cluster status' must say so.

Control: the nodes' folders survive, so that the cluster does serve.
"""
from crew import *

with Rig() as rig:
    anna = rig.device("anna")
    nodes = sorted(rig.cluster.glob("node-*"))
    for node in nodes:
        run("backup", "create", "--dir", node, "--to", rig.dir / f"backup-{node.name}")
    rig.stop_cluster()
    for node in nodes:
        shutil.rmtree(node / "data" if CONTROL else node)
        run("backup", "restore", "--dir", node, "--from", rig.dir / f"backup-{node.name}")
    run("backup", "confirm", "--dir", nodes[0])
    run("cluster", "up", "--dir", rig.cluster)
    report = said(run("cluster", "status", "--dir", rig.cluster, allow=ANY))
    synced = anna.try_sync(60 if CONTROL else 10)
    verdict(synced.returncode == 0 or "administrator" in report, f"the tablet's sync exits with {synced.returncode}; status says: {report}")
