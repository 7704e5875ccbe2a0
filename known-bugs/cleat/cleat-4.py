"""A restored tablet undoes an increment. Before the restore it had undone and redone that. The new undo must stand, or be in a conflict.

--control leaves out the earlier undo and redo. --old runs on 0.4.0.
"""
import sys; sys.dont_write_bytecode = True
from cleatlib import *

with Ship(cli=released("629add77") if "--old" in sys.argv else CLI) as rig:
    tablet = rig.admin
    tablet.put("d", {"n": 500})
    tablet.edit("d", [{"op": "increment", "path": "/n", "by": 3}]) if "--no-id" in sys.argv else None
    app = App(tablet)
    if "--no-id" not in sys.argv:
        app.edit({"op": "increment", "path": "/n", "by": 3}, name="d", seen=app.get(name="d")["heads"], id="three")
    app.sync()
    app.stop()
    restore = rig.backup(tablet.home)
    if not CONTROL:
        tablet("doc", "undo", rig.space, "d")
        tablet("doc", "redo", rig.space, "d")
    tablet.sync()
    restore()
    tablet("doc", "undo", rig.space, "d")
    need(tablet.get("d") == {"n": 500}, "the undo did not show")
    tablet.sync()
    now, conflicts = tablet.get("d"), tablet("doc", "conflicts", rig.space, "d").stdout
    verdict(now == {"n": 500} or "500" in conflicts, f"after the undo 500, after a sync {now}; conflicts: {conflicts!r}")
