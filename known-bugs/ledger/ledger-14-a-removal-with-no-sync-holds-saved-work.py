#!/usr/bin/env python3
"""Ben saves a report. A program then calls Space.remove, which neither syncs nor refuses. In the control it syncs first."""
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, "known-bugs/bollard")
from bollardlib import *

w = World(jvm := Jvm())
ben, = w.crew(jvm, "ben")
survey(ben).put('{"hull": "cracked"}').go()
sync(ben, *([w.admin] if CONTROL else []))
need(survey(ben).status().go().upper() == "SAVED", "the report is not saved")
print(attempt(w.admin.space("aurora").remove("ben").go))
sync(w.admin, w.admin)
verdict(documents(w.admin) == ["survey"], f"the admin shows {documents(w.admin)}; held: {len(w.admin.space('aurora').held().go())}")
