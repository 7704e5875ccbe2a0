#!/usr/bin/env python3
"""stamp-1. A count is 500. Ben adds 5, and both sync. Apart, Ben undoes that, and Anna mistypes the count and undoes her slip.
Every edit is undone, so the count must be 500, or in conflict. Control: Anna makes no slip. With --old it runs on 0.4.0, and holds."""
from stamplib import *

with Rig(cli=under_test()) as rig:
    anna, ben = rig.admin, rig.device("ben")
    ben.put("survey", {"n": 500})
    ben.edit("survey", inc(5))
    settle(ben, anna)
    ben("doc", "undo", "aurora", "survey")
    if not CONTROL:
        anna.edit("survey", put(99))
        anna("doc", "undo", "aurora", "survey")
    settle(ben, anna)
    shown, offered = [d.get("survey")["n"] for d in (anna, ben)], conflicts(ben, "survey")
    verdict(shown == [500, 500] or "/n" in offered, f"the count is {shown}; conflicts: {offered or 'none'}")
