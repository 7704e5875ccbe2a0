#!/usr/bin/env python3
"""K46. A node is replaced while one of the two others is silent for 6 s of every 7. Some partition must have moved
within 40 s. Control: that node is steady. Needs openbugs.py."""
from openbugs import *

with Rig() as rig:
    rig.admin.sync()

    def partitions():
        return decided_map(rig, 0)["partitions"]

    def moved():
        return sum("from" not in partition and 3 in partition["replicas"] for partition in partitions())

    rig.spawn([CLI, "cluster", "replace", "--dir", rig.cluster, "--node", 2, "--no-wait"])
    need(until(lambda: is_moving(rig, 0), 90, 0.02), "no move began")
    end = time.monotonic() + 40
    while not moved() and time.monotonic() < end:
        if not CONTROL:
            rig.signal(1, signal.SIGSTOP)
            time.sleep(6)
            rig.signal(1, signal.SIGCONT)
        time.sleep(1)
    version = decided_map(rig, 0)["version"]
    verdict(moved() > 0, f"{moved()} of {len(partitions())} partitions have moved, and the map is at version {version}")
