#!/usr/bin/env python3
"""One bit of a photo rots on a node's disk, unnoticed. Its backup must fail, or hold the photo.
The stores are then lost, and the cluster is restored from that backup.

--control flips no bit.
"""
from drydocklib import *

with Ops() as rig:
    reader = rig.device("reader", "reader")
    rig.admin.put("survey", {"title": "Hull"})
    photo = rig.attach(rig.admin, rig.space, "survey", "p.jpg", 3_000_000)
    rig.admin.sync()
    time.sleep(2)
    file = max((rig.node(0) / "data/segments").iterdir(), key=lambda f: f.stat().st_size)
    with open(file, "r+b") as f:
        f.seek(1_500_000)
        byte = f.read(1)[0]
        f.seek(1_500_000)
        f.write(bytes([byte ^ (not CONTROL)]))
    made = rig.back_up(0, allow=ANY)
    if made.returncode:
        verdict(True, "the backup was refused")
    rig.op("down")
    for n in range(3):
        shutil.rmtree(rig.node(n) / "data")
    restored = rig.restore(0)
    each(rig.start, range(3))
    rig.confirm(0)
    sync = reader.try_sync(30)
    need(sync.returncode == 0 or "no copy of" in sync.stderr, "the sync failed for another reason: " + said(sync))
    verdict(sync.returncode == 0 and rig.reads(reader, photo), f"{said(made)} | {said(restored, 150)} | the reader: {said(sync)}")
