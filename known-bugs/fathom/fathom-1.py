"""All disks die, and the nodes start on their bare mount points. New disks are mounted there, restored and confirmed.
While the cluster still waits for its third node, the hosts reboot, and the new disks are not mounted.
The empty stores were never confirmed, so no tablet may be told "up to date" from them.

--stopped confirms stopped nodes instead, whose first start then finds data/ empty.
--control lets the cluster serve before the reboot.
"""
import sys; sys.dont_write_bytecode = True
from fathomlib import *

ALL, STOPPED = range(3), "--stopped" in sys.argv
with Ops() as rig:
    reader = rig.enrol("reader")
    rig.admin("space", "add", rig.space, "reader", "--role", "reader")
    rig.admin.put("report", {"hull": "cracked"})
    rig.admin.sync()
    each(rig.back_up, ALL)
    rig.op("down")
    for n in ALL:
        shutil.rmtree(rig.node(n) / "data")
        (rig.node(n) / "data").mkdir()
    if not STOPPED:
        each(rig.start, ALL)
        rig.op("down")
    for n in ALL:
        (rig.node(n) / "data").rename(rig.dir / f"mount-point-{n}")
    each(rig.restore, ALL)
    if not STOPPED:
        each(rig.start, [0, 1])
    rig.confirm(0)
    time.sleep(5)
    if CONTROL:
        rig.op("up")
        need(rig.serving(3), "the restored cluster does not serve")
        need(until(lambda: not any((rig.node(n) / "unproven").exists() for n in ALL), 30), "a store stays unproven")
    rig.op("down")
    reboot(rig, *ALL)
    for n in ALL:
        (rig.node(n) / "data").rename(rig.dir / f"disk-{n}")
        (rig.dir / f"mount-point-{n}").rename(rig.node(n) / "data")
    each(rig.start, ALL)
    sync = reader.try_sync(30)
    shown = reader.shows("report")
    time.sleep(5)
    backups = [rig.back_up(n, "--keep", 1, allow=ANY).returncode for n in ALL]
    verdict((sync.returncode != 0 or "cracked" in shown) and all(backups),
            f"the sync exited with {sync.returncode} ({said(sync, 110)}), the saved report shows as {shown!r},"
            f" and backups of the empty stores exited with {backups}")
