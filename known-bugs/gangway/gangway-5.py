#!/usr/bin/env python3
"""Anna carries Ben's unsent work, hears of her own removal, and meets Cara. In the control she has not heard."""
import sys
sys.dont_write_bytecode = True
from gangwaylib import *

w = World(jvm := Jvm())
anna, ben, cara = w.crew(jvm, "anna", "ben", "cara")
survey(ben).put('{"hull": "cracked"}').go()
w.meet(anna, ben)
w.admin.space("aurora").remove("anna").go()
w.admin.files().write(stick := w.file()).go()
for d in [cara] if CONTROL else [cara, anna]:
    d.files().read(stick).go()
met = [w.meet(anna, cara), w.meet(cara, anna)]
sync(cara, w.admin)
verdict(documents(w.admin) == ["survey"], f"two meetings succeeded; after Cara's sync the office has {documents(w.admin)}")
