"""The hosts are rebooted in turn, by the manual's loop, and none mounts its disk. Each node rebuilds on its bare mount point, and work is saved.
The mounts are then mended, and all hosts restart. Each node can tell from last-fsync that its store is old, so the cluster must wait.

--control puts the disks back one at a time. --old runs 0.4.0.
"""
import sys; sys.dont_write_bytecode = True
from fathomlib import *

ALL = range(3)
with Ops(cli=Path(subprocess.check_output(["release/earlier", "629add77"], text=True).split()[-1]) if "--old" in sys.argv else CLI) as rig:
    reader = rig.enrol("reader")
    rig.admin("space", "add", rig.space, "reader", "--role", "reader")
    rig.admin.put("report", {"hull": "sound"})
    rig.admin.sync()
    for n in ALL:
        need(until(lambda: rig.op("may-stop", "--node", n, allow=ANY).returncode == 0, 60), f"node {n} may not stop")
        rig.op("stop", "--node", n)
        reboot(rig, n)
        (rig.node(n) / "data").rename(rig.dir / f"disk-{n}")
        (rig.node(n) / "data").mkdir()
        rig.start(n)
        need(rig.serving(3), f"node {n} did not rebuild")
    rig.admin.put("report", {"hull": "cracked"})
    rig.admin.sync()
    for together in [[n] for n in ALL] if CONTROL else [ALL]:
        for n in together:
            rig.op("stop", "--node", n)
            reboot(rig, n)
            (rig.node(n) / "data").rename(rig.dir / f"mount-point-{n}")
            (rig.dir / f"disk-{n}").rename(rig.node(n) / "data")
        knew = each(lambda n: "is older" in rig.back_up(n, allow=ANY).stderr, together)
        each(rig.start, together)
        rig.serving(3, 30)
    sync = reader.try_sync(30)
    shown = " ".join(reader.shows("report").split())
    verdict(sync.returncode != 0 or "cracked" in shown,
            f"the sync exited with {sync.returncode} ({said(sync, 110)}), and shows {shown}; the nodes called their stores old: {knew}")
