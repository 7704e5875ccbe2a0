#!/usr/bin/env python3
"""Ben was removed and added again, and Anna has heard only of the removal. They meet. In the control she has heard of both."""
import sys
sys.dont_write_bytecode = True
from gangwaylib import *

w = World(jvm := Jvm())
anna, ben = w.crew(jvm, "anna", "ben")
w.admin.space("aurora").remove("ben").go()
sync(w.admin, anna)
w.admin.space("aurora").add("ben", "WRITER").go()
sync(w.admin, ben, *([anna] if CONTROL else []))
survey(anna).put('{"hull": "cracked"}').go()
met = w.meet(anna, ben)
need("ben" in members(anna), "Anna has not heard of the grant")
sync(ben, w.admin)
verdict(documents(w.admin) == ["survey"], f"the meeting succeeded ({met}); after Ben's sync the office has {documents(w.admin)}")
