"""A tablet's folder moves to a new disk under 0.4.0, and syncs from there. It is upgraded at sea, with an edit waiting. That edit must be taken.

--control leaves the folder where it was.
"""
import sys; sys.dont_write_bytecode = True
from marlinlib import *

with Ship(cli=released("629add77")) as rig:
    tablet = rig.admin
    tablet.put("d", {"defects": []})
    if not CONTROL:
        old, tablet.home = tablet.home, shutil.copytree(tablet.home, rig.dir / "new-disk")
        shutil.rmtree(old)
    tablet.sync()
    rig.stop_cluster()
    app = App(tablet)
    seen = app.get(name="d")["heads"]
    app.stop()
    tablet.cli = CLI
    app.start()
    status, answer = app.edit({"op": "add", "path": "/defects/-", "value": "crack"}, name="d", seen=seen, id="one")
    app.stop()
    verdict(status == 200, f"{status} {answer}")
