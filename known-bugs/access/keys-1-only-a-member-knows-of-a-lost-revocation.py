"""keys-1: all nodes' folders are lost with the administrator's tablet, which is then revoked. Only a plain member knows of the
revocation that it had saved since the backups. That member's sync must shut the thief out again.

Control: the member syncs before the lost administrator is revoked.
"""
from crew import *

with Rig() as rig:
    admin, thief, mate = rig.admin, rig.device("thief"), rig.device("mate")
    nodes = sorted(rig.cluster.glob("node-*"))
    recovery_id = json.loads(recovery(rig)("status", "--json").stdout)["device_id"]
    for node in nodes:
        run("backup", "create", "--dir", node, "--to", rig.dir / f"backup-{node.name}")
    admin("org", "revoke", "thief")
    admin.sync()
    mate.sync()
    rig.stop_cluster()
    for node in nodes:
        shutil.rmtree(node)
        run("backup", "restore", "--dir", node, "--from", rig.dir / f"backup-{node.name}")
    run("backup", "confirm", "--dir", nodes[0], "--administrator", recovery_id)
    run("cluster", "up", "--dir", rig.cluster)
    safe = recovery(rig)
    if CONTROL:
        mate.sync()
    safe("org", "revoke", "admin")
    safe.sync()
    mate.sync()
    safe.sync()

    answer = said(thief.try_sync(40))
    verdict("was revoked" in answer, f"the revoked tablet's sync says: {answer}")
