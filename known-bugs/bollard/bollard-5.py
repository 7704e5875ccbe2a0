#!/usr/bin/env python3
"""Ben is suspended and has heard so. He meets Anna, who learns it from him. In the control he gives her a file instead.
With --old the tablets run 0.4.0."""
from bollardlib import *

w = World(jvm := Jvm(40 if "--old" in sys.argv else 4))
anna, ben, chief = w.crew(jvm, "anna", "ben", "chief")
w.admin.space("aurora").add("chief", "ADMIN").go()
sync(w.admin, chief)
chief.space("aurora").remove("ben").go()
w.admin.space("aurora").remove("chief").go()
sync(w.admin, chief, w.admin)
survey(ben).put('{"hull": "written while suspended"}').go()
need(ben.sync(8000).go()["causes"], "the cluster took the edit")
need(ben.space("aurora").role().go() is None, "Ben has not heard")
if CONTROL:
    ben.files().write(stick := w.file()).go()
    print(anna.files().read(stick).go()["problems"])
else:
    w.meet(anna, ben)
verdict(documents(anna) == [], f"Anna counts {members(anna)} as members, and shows {documents(anna)}")
