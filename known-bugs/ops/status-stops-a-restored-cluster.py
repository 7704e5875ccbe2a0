"""ops-9: a cluster is restored from backups that are older than a growth, is confirmed, serves, and acks edits. Then a plain
`cluster status` hands it the lost cluster's map from the operator's folder. Syncs stop."""
from ops import *

with Ops() as rig:
    writer, reader = rig.admin, rig.enrol("reader")
    spaces = rig.spaces(40, "reader")
    writer.sync()
    rig.back_up(0, 1, 2)
    rig.op("add", "--nodes", 6)
    placed = rig.map()["partitions"]
    moved = [name for name, p in spaces.items() if name != "aurora" and min(placed[p]["replicas"]) > 2]
    need(moved, "no space has moved wholly")
    rig.space = moved[0]
    rig.stop_cluster()
    for n in range(9):  # The flood, before the next backups.
        shutil.rmtree(rig.node(n))
    each(rig.restore, range(3))
    run("backup", "confirm", "--dir", rig.node(0))
    each(rig.start, range(3))
    writer.put("deck", {"crack": "frame 41"})
    writer.sync()  # Acked by the restored cluster.
    status = "" if CONTROL else said(rig.op("status"))
    time.sleep(3)
    synced = writer.try_sync(30)
    verdict(synced.returncode == 0, f"the next sync: exit {synced.returncode}, {said(synced)[-200:]}; status: {status[-250:]}")
