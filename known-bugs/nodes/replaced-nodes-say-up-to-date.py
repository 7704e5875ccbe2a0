"""K4. Three nodes are replaced, and reboot with snapshots of their disks while the real cluster is down. A tablet with the old map must not
be "up to date" without an acked edit.

Control: the real cluster runs, and tells them.
"""
import socket
import time

from rig import CONTROL, Rig, need, settle, until, verdict
from rig.disks import image, reboot


def is_closed(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) != 0


with Rig() as rig:
    tablet = rig.device("tablet")
    rig.admin.put("survey", {"hull": "sound"})
    settle(rig.admin, tablet)
    rig.operate("down")
    old = image(rig.cluster, rig.dir / "old")
    rig.operate("up")
    rig.operate("add", "--nodes", 3)
    rig.admin.sync()
    rig.operate("remove", "--node", "0,1,2")
    rig.admin.put("survey", {"hull": "CRACKED"})
    rig.admin.sync()
    need(until(lambda: all(is_closed(rig.port + n) for n in range(3)), 60, 1), "the removed nodes did not exit")
    if not CONTROL:
        rig.operate("down")
    time.sleep(3)
    reboot(rig, 0, 1, 2)
    for n in range(3):
        rig.serve(old / f"node-{n}")
    time.sleep(8)
    up_to_date, has = tablet.try_sync(15).returncode == 0, "CRACKED" in tablet.shows("survey")
    verdict(has or not up_to_date, f"up to date: {up_to_date}; has the acked edit: {has}")
