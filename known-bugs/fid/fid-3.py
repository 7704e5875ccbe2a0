#!/usr/bin/env python3
"""fid-3. A row with a count of 500 was once removed and brought back by an undo. It gets +2 and +5, and the undo of +5
crosses an undone slip. The conflict must offer 502. Control: the row was never removed."""
from fidlib import *

N = "/rows/0/n"
with Rig(cli=under_test()) as rig:
    anna, ben = rig.admin, rig.device("ben")
    ben.put("survey", {"rows": [{"n": 500}]})
    if not CONTROL:
        ben.edit("survey", [{"op": "remove", "path": "/rows/0"}])
        ben("doc", "undo", "aurora", "survey")
    ben.edit("survey", inc(2, N), inc(5, N))
    settle(ben, anna)
    ben("doc", "undo", "aurora", "survey")
    anna.edit("survey", put(99, N))
    anna("doc", "undo", "aurora", "survey")
    settle(ben, anna)
    shown, offered = [d.get("survey")["rows"][0]["n"] for d in (anna, ben)], conflicts(ben, "survey")
    verdict(shown == [502, 502] or " 502 " in offered, f"the count is {shown}; conflicts: {offered or 'none'}")
