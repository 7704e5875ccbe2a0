#!/usr/bin/env python3
"""Anna and Ben are removed together. Anna hears, and writes a file for Cara, who then meets Ben. The control removes Ben alone."""
import sys
sys.dont_write_bytecode = True
from gangwaylib import *

w = World(jvm := Jvm())
anna, ben, cara = w.crew(jvm, "anna", "ben", "cara")
w.admin.space("aurora").remove(["ben"] if CONTROL else ["anna", "ben"], False).go()
sync(w.admin, anna)
need("ben" not in members(anna), "Anna has not heard")
anna.files().write(stick := w.file()).go()
read = cara.files().read(stick).go()
survey(cara).put('{"hull": "cracked"}').go()
w.meet(cara, ben)
verdict(not documents(ben), f"Cara read the file with problems {read['problems']}, and lists {members(cara)}; the removed Ben reads {documents(ben)}")
