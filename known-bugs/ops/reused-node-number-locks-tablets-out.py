"""ops-10: after a whole-cluster restore, `cluster add` gives out a number that the lost cluster had used. Tablets that knew
the lost node refuse the restored cluster's map. The operator's folder is restored from the same night's copy."""
from ops import *

with Ops() as rig:
    tablet = rig.device("tablet")
    rig.back_up(0, 1, 2)
    copy = (rig.cluster / "cluster.json").read_bytes()
    rig.op("add")
    if not CONTROL:
        tablet.sync()  # It learns of node 3, and goes to sea.
    rig.stop_cluster()
    for n in range(4):
        shutil.rmtree(rig.node(n))
    (rig.cluster / "membership.json").unlink()
    (rig.cluster / "cluster.json").write_bytes(copy)
    each(rig.restore, range(3))
    run("backup", "confirm", "--dir", rig.node(0))
    rig.op("up")
    rig.op("add")
    rig.op("drain", "--node", 0)
    rig.admin.sync()
    tablet.put("hull", {"ok": True})
    synced = tablet.try_sync(40)
    verdict(synced.returncode == 0, f"{rig.status()['serving']} nodes serve; sync: exit {synced.returncode}, {said(synced)}")
