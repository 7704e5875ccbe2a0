#!/usr/bin/env python3
"""ballast-3. Node 2 is dead and fenced. Node 0 stops and loses its store; meanwhile node 1's process restarts, with its disk and
its mark. Node 0 must refill from node 1 and serve, at the latest after `cluster vouch`.
--control does not restart node 1. --before runs 0.4.0. --reboot only reboots node 0, and allows no vouch."""
from ballastlib import *

with Ops(cli=earlier() if "--before" in sys.argv else CLI) as rig:
    rig.admin.put("survey", {"hull": "sound"})
    rig.admin.sync()
    fence(rig, 2)
    rig.kill(0)
    reboot(rig, 0)
    if "--reboot" not in sys.argv:
        shutil.rmtree(rig.node(0) / "data")
    if not CONTROL:
        rig.op("stop", "--node", 1)
        rig.start(1)
    rig.start(0)
    if rig.admin.try_sync(35).returncode == 0:
        verdict(True, "the two nodes served by themselves")
    show(rig)
    if "--reboot" in sys.argv:
        verdict(False, "two sound nodes served nobody for 35 s")
    vouch = rig.op("vouch", allow=ANY)
    say("vouch:", vouch.returncode, said(vouch))
    sync = rig.admin.try_sync(15)
    verdict(sync.returncode == 0, "after a vouch: " + said(sync))
