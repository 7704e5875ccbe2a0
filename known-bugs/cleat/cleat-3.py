"""A tablet moves to a new disk, syncs, and later returns to its old folder. An edit with an id that is sent again must add its row once.

--control has it sync before the second try.
"""
import sys; sys.dont_write_bytecode = True
from cleatlib import *

with Ship() as rig:
    tablet = rig.admin
    tablet.put("d", {"defects": []})
    home, tablet.home = tablet.home, shutil.copytree(tablet.home, rig.dir / "new-disk")
    tablet.sync()
    app = App(tablet)
    seen = app.get(name="d")["heads"]
    send = lambda: app.edit({"op": "add", "path": "/defects/-", "value": "crack"}, name="d", seen=seen, id="one")
    need(send()[0] == 200, "the first try failed")
    app.sync()
    app.stop()
    tablet.home = home
    app.start()
    CONTROL and app.sync()
    send()
    app.sync()
    now = app.get(name="d")
    app.stop()
    verdict(now["value"] == {"defects": ["crack"]}, f"{now['value']}, with {len(now['conflicts'])} conflicts")
