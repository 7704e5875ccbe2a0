"""A cluster was restored under 0.4.0, and a tablet has synced since. It is upgraded, and revoked with --erase before its next sync.

It must erase its space. In the control the cluster was never restored.
"""
from tillerlib import *

with Rig(cli=old()) as rig:
    admin, tablet = rig.admin, rig.device("tablet")
    tablet.put("survey", {"hull": "pitted"})
    tablet.sync()
    if not CONTROL:
        for n in range(3):
            run("backup", "create", "--dir", rig.node(n), "--to", rig.dir / f"backup-{n}", cli=rig.cli)
        rig.stop_cluster()
        for n in range(3):
            shutil.rmtree(rig.node(n) / "data")
            run("backup", "restore", "--dir", rig.node(n), "--from", rig.dir / f"backup-{n}", cli=rig.cli)
        run("backup", "confirm", "--dir", rig.node(0), cli=rig.cli)
        rig.start_cluster()
    settle(tablet, admin)

    upgrade(rig, admin, tablet)
    admin("org", "revoke", "tablet", "--erase")
    admin.sync()
    for _ in range(3):
        time.sleep(5)
        last = tablet.try_sync()
    kept = "pitted" in tablet.shows("survey")
    verdict(not kept, ("the tablet still shows the report; " if kept else "erased; ") + said(last))
