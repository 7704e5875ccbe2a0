#!/usr/bin/env python3
"""K15. One node of three dies, and another reboots with its disk whole before the first is fenced.
A sync must go on with those two, and no operator. Control: only its process restarts."""
from ledger import *

with Rig() as rig:
    ada = rig.device("ada")
    rig.kill(1, 2)
    if not CONTROL:
        reboot(rig, 1)
    rig.start(1)
    ada.put("survey", {"hull": "CRACKED"})
    result = report(ada, 40)
    verdict(result["up_to_date"], f"with two nodes running, up to date: {result['up_to_date']}")
