#!/usr/bin/env python3
"""A photo moves to the buckets, the whole cluster goes back to before its upload, and its document is then erased.
The buckets must not keep it. This is one seed of the simulation; the control is the next."""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rig import *

built = {"SIMULATION_BUILT": "1"} if (ROOT / "testing/simulation/target/classpath").exists() else {}
seen = run("seeds", 407_310_030 + CONTROL, 1, 1, cli=ROOT / "testing/simulation/run", env=built, allow=ANY, timeout=550)
words = seen.stdout + seen.stderr
is_kept = "keeps [packs/" in words
need(is_kept or ": 0 failed" in words, words[-300:])
verdict(not is_kept, words.strip().splitlines()[-1])
