#!/usr/bin/env python3
"""stanchion-1. An upgrade is taken back by restoring 0.4.0's backups. Later the sound cluster is upgraded again, with a reboot.
It must serve with no help. Control: there was no first upgrade."""
from stanchionlib import *

OLD = released("629add77")
with Ops(cli=OLD) as rig:
    rig.admin.put("survey", {"hull": "CRACKED"})
    rig.admin.sync()
    each(rig.back_up, range(3))
    rig.op("down")
    if not CONTROL:
        rig.cli = CLI
        rig.op("up")
        rig.op("down")
        rig.cli = OLD
    for n in range(3):
        shutil.rmtree(rig.node(n) / "data")
    each(rig.restore, range(3))
    rig.confirm(0)
    rig.op("up")
    rig.admin.sync()
    marks = lambda: [f.name for f in rig.cluster.glob("node-*/*") if f.name in ("restored", "unproven")]
    until(lambda: not marks(), 15)
    say("marks of the restore:", marks(), "files:", sorted(os.listdir(rig.node(0))))
    rig.op("down")
    reboot(rig, 0, 1, 2)
    rig.cli = CLI
    say(said(rig.back_up(0, allow=ANY)))
    each(rig.start, range(3))
    served = all(reads(rig.admin, "survey", "CRACKED", 15))
    if not served:
        say(said(rig.op("status", allow=ANY), 600))
    verdict(served, f"serves after the upgrade: {served}")
