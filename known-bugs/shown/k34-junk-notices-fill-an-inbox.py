#!/usr/bin/env python3
"""K34. A reader sends a shipmate's inbox 5,000 notices of grants that do not exist. The shipmate's syncs must end up to date,
and move under 200 kB. Control: 5 notices. Needs Hostile.java and openbugs.py."""
from openbugs import *

with Rig() as rig:
    pest = rig.device("pest", "reader")
    program("Hostile.java", pest.home, "notices", rig.space, "admin", 5 if CONTROL else 5000)
    pest.try_sync(40)
    results = [report(rig.admin, timeout=30) for _ in range(2)]
    moved = [result["bytes_sent"] + result["bytes_received"] for result in results]
    verdict(results[-1]["up_to_date"] and max(moved) < 200_000,
            f"two syncs with no work moved {moved} bytes; up to date: {results[-1]['up_to_date']}")
