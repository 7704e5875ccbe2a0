"""Two windows edit one report, and each adds 1 to a count with one id, but its own `seen`. Both are confirmed, so both must count.

--control gives them different ids. --old runs 0.4.0.
"""
import sys; sys.dont_write_bytecode = True
from marlinlib import *

with Ship(cli=released("629add77") if "--old" in sys.argv else CLI) as rig:
    rig.admin.put("d", {"cracks": 0, "bow": 0, "stern": 0})
    app = App(rig.admin)
    start, made = app.get(name="d")["heads"], []
    for part in ["bow", "stern"]:
        _, first = app.edit({"op": "replace", "path": "/" + part, "value": 7}, name="d", seen=start, id=part)
        status, second = app.edit({"op": "increment", "path": "/cracks", "by": 1}, name="d", seen=[first["change"]], id="count" + part * CONTROL)
        if status == 200:
            made.append(second["change"])
    now = app.get(name="d")
    app.stop()
    verdict(now["value"]["cracks"] == len(set(made)), f"{len(set(made))} changes confirmed: {now['value']}, {len(now['conflicts'])} conflicts")
