#!/usr/bin/env python3
"""fid-2. stamp-1 in a row that was once removed and brought back by an undo. Every edit is undone,
so the count must be 500, or in conflict. Control: the row was never removed. With --old it runs on 0.4.0."""
from fidlib import *

N = "/rows/0/n"
with Rig(cli=under_test()) as rig:
    anna, ben = rig.admin, rig.device("ben")
    ben.put("survey", {"rows": [{"n": 500}]})
    if not CONTROL:
        ben.edit("survey", [{"op": "remove", "path": "/rows/0"}])
        ben("doc", "undo", "aurora", "survey")
    ben.edit("survey", inc(5, N))
    settle(ben, anna)
    ben("doc", "undo", "aurora", "survey")
    anna.edit("survey", put(99, N))
    anna("doc", "undo", "aurora", "survey")
    settle(ben, anna)
    shown, offered = [d.get("survey")["rows"][0]["n"] for d in (anna, ben)], conflicts(ben, "survey")
    verdict(shown == [500, 500] or " 500 " in offered, f"the count is {shown}; conflicts: {offered or 'none'}")
