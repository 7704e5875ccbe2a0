#!/usr/bin/env python3
"""K49, what remains, and has no fix. During a move a stayer and the newcomer die, and the other stayer's process restarts,
so too few voters are ready to call the move off. Two of the three old replicas run, so syncs must go on.
Control: nothing is moving. Needs Spaces.java and openbugs.py."""
from openbugs import *

with Rig() as rig:
    program("Spaces.java", rig.admin.home, "make", 100)  # Some are then in whichever partitions move first.
    if not CONTROL:
        rig.spawn([CLI, "cluster", "replace", "--dir", rig.cluster, "--node", 2, "--no-wait"])
        need(until(lambda: is_moving(rig, 1) and is_moving(rig, 2), 90, 0.02), "no move began")
        need(until((rig.node(3) / "pid").exists, 30, 0.02), "the newcomer did not start")
    rig.kill(*([0, 1] if CONTROL else [3, 0, 1]))
    rig.start(1)
    result = report(rig.admin, timeout=60 if CONTROL else 30)
    verdict(result["up_to_date"], f"with one old replica dead, up to date: {result['up_to_date']}; {result['problems'][:2]}")
