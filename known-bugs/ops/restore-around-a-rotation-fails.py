"""ops-5: a whole cluster is lost between `cluster rotate` and its next backups.
All backups are older: tablets that learnt the new keys are locked out. With --mixed, one is newer: the cluster never serves."""
from ops import *

MIXED = "--mixed" in sys.argv
with Ops() as rig:
    tablet = rig.admin
    tablet.put("hull", {"ok": True})
    tablet.sync()
    rig.back_up(0, 1, 2)
    if not CONTROL:
        rig.op("rotate", "--node", "0,1" if MIXED else "0,1,2")
    tablet.put("deck", {"ok": True})
    tablet.sync()
    if MIXED:
        rig.back_up(0)
    rig.stop_cluster()
    for n in range(3):
        shutil.rmtree(rig.node(n))
    each(rig.restore, range(3))
    run("backup", "confirm", "--dir", rig.node(0))
    each(lambda n: rig.op("start", "--node", n, allow=ANY), range(3))
    log = lambda n: (rig.node(n) / "log").read_text()
    serving = until(lambda: all("voting in all" in log(n) for n in range(3)), 30)
    need(serving or MIXED, "the nodes do not serve")
    synced = tablet.try_sync(40)
    verdict(synced.returncode == 0, f"all nodes vote: {serving}; sync: exit {synced.returncode}, {said(synced)}; node 1: {log(1).splitlines()[-1]}")
