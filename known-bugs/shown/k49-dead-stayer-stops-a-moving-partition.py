#!/usr/bin/env python3
"""K49. A node dies while partitions that it stays in are moving, and so does their newcomer, so that the voters cannot
call the moves off. Two of the three old replicas run, so syncs must go on. Control: nothing is moving.
Needs Spaces.java and openbugs.py."""
from openbugs import *

with Rig() as rig:
    program("Spaces.java", rig.admin.home, "make", 100)  # Some are then in whichever partitions move first.
    if not CONTROL:
        rig.spawn([CLI, "cluster", "replace", "--dir", rig.cluster, "--node", 2, "--no-wait"])
        need(until(lambda: is_moving(rig, 0) and is_moving(rig, 1), 90, 0.02), "no move began")
        need(until((rig.node(3) / "pid").exists, 30, 0.02), "the newcomer did not start")
    rig.kill(*([0] if CONTROL else [0, 3]))
    result = report(rig.admin, timeout=60 if CONTROL else 30)
    verdict(result["up_to_date"], f"with one old replica dead, up to date: {result['up_to_date']}; {result['problems'][:2]}")
