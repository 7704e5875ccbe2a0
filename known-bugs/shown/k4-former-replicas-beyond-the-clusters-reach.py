#!/usr/bin/env python3
"""K4, what remains, and has no fix. Three nodes are replaced, and reboot with old disks while the real cluster is down.
A tablet with the old map must not be "up to date" without an acked edit. Control: the real cluster runs, and tells them."""
from known import *

with Rig() as rig:
    tablet = rig.device("tablet")
    rig.admin.put("survey", {"hull": "sound"})
    settle(rig.admin, tablet)
    rig.stop_cluster()
    old = rig.dir / "old"
    shutil.copytree(rig.cluster, old)
    run("cluster", "up", "--dir", rig.cluster)
    run("cluster", "add", "--dir", rig.cluster, "--nodes", 3)
    rig.admin.sync()
    run("cluster", "remove", "--dir", rig.cluster, "--node", "0,1,2")
    rig.admin.put("survey", {"hull": "CRACKED"})
    rig.admin.sync()

    def gone(n):
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", rig.port + n)) != 0

    need(until(lambda: all(map(gone, range(3))), 60), "the removed nodes did not exit")
    if not CONTROL:
        rig.stop_cluster()
    time.sleep(3)
    reboot(rig, 0, 1, 2)
    for n in range(3):
        rig.spawn([CLI, "server", "--dir", old / f"node-{n}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(8)
    result = report(tablet, timeout=15)
    has = "CRACKED" in tablet.shows("survey")
    verdict(not result["up_to_date"] or has, f"up to date: {result['up_to_date']}; has the acked edit: {has}")
