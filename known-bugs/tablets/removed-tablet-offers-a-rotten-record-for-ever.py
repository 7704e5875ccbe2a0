#!/usr/bin/env python3
"""A tablet's copy of a shipmate's record rots while it is in the outbox, and the tablet is removed from that space.
The servers have the record, so its sync must complete. This is one seed of the simulation; the control is the next."""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rig import *

built = {"SIMULATION_BUILT": "1"} if (ROOT / "testing/simulation/target/classpath").exists() else {}
seen = run("seeds", 100_031_330 + CONTROL, 1, 1, cli=ROOT / "testing/simulation/run", env=built, allow=ANY, timeout=550)
words = seen.stdout + seen.stderr
is_stuck = "cannot sync" in words and "is damaged" in words
need(is_stuck or ": 0 failed" in words, words[-300:])
verdict(not is_stuck, words.strip().splitlines()[-1])
