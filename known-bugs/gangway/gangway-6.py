#!/usr/bin/env python3
"""Ben was suspended and let back in, and Anna has heard only of the suspension. In the control she has heard of both."""
import sys
sys.dont_write_bytecode = True
from gangwaylib import *

w = World(jvm := Jvm())
anna, ben, chief = w.crew(jvm, "anna", "ben", "chief")
w.admin.space("aurora").add("chief", "ADMIN").go()
sync(w.admin, chief)
chief.space("aurora").remove("ben").go()
w.admin.space("aurora").remove("chief").go()
sync(w.admin, chief, anna, w.admin)
w.admin.space("aurora").add("ben", "WRITER").go()
sync(w.admin, ben, *([anna] if CONTROL else []))
anna.space("aurora").document("annas").put('{"hull": "cracked"}').go()
ben.space("aurora").document("bens").put('{"hull": "sound"}').go()
for pair in [(anna, ben), (ben, anna)] * 2:
    w.meet(*pair)
ben.files().write(stick := w.file(), [ben.space("aurora")]).go()
read = [anna.files().read(stick).go()["problems"] for _ in range(2)]
verdict(documents(anna) == documents(ben), f"after four meetings that succeeded and a whole file, Anna has {documents(anna)} and Ben {documents(ben)}; {read[1]}")
