#!/usr/bin/env python3
"""ledger-17, the rest. A tablet in 1,000 spaces syncs over a round trip of 2.2 s, while the office edits one space after another.
A lease has time for one read, so the sync must end "up to date". Control: the office keeps editing the same space."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "shown"))
from relays import *

SPACES = 1000
BUSY = Path(__file__).resolve().parent / "Busy.java"

with Rig() as rig:
    tablet = rig.device("tablet")
    made = java(BUSY, rig.admin.home, "make", SPACES)
    need(made.stdout.strip() == "true", "the spaces were not made: " + made.stderr[-300:])
    tablet.sync()
    tablet.sync()
    SlowLinks(tablet, round_trip=2.2)
    office = rig.spawn(["java", "-cp", JAR, BUSY, rig.admin.home, "edit", 1 if CONTROL else SPACES])
    need(office.stdout.readline(), "the office does not edit")
    result = report(tablet, timeout=200)
    need(office.poll() is None and result.get("current_as_of"), f"the sync or the office failed: {result['problems'][:2]}")
    verdict(result["up_to_date"], f"up to date: {result['up_to_date']}; current as of {result['current_as_of']}")
