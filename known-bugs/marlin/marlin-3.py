"""Under 0.4.0 a write fails for lack of room, and the app is killed. No confirmed edit is missing, so the upgraded device must open.

--control leaves room. --old reopens with 0.4.0.
"""
import sys; sys.dont_write_bytecode = True
from marlinlib import *
import resource

with Ship(cli=released("629add77")) as rig:
    tablet = rig.admin
    tablet.put("d", {"n": 0})
    app = App(tablet)
    app.set("/n", 1, name="d")
    seen = app.get(name="d")["heads"]
    room = ((tablet.home / "store.db-wal").stat().st_size // 4096 + 2) * 4096
    CONTROL or resource.prlimit(app.process.pid, resource.RLIMIT_FSIZE, (room, room))
    send = lambda: app.edit({"op": "add", "path": "/m", "value": 2}, name="d", seen=seen, id="one")
    print("the first try:", send())
    app.kill()
    tablet.cli = tablet.cli if "--old" in sys.argv else CLI
    got = tablet("doc", "get", rig.space, "d", allow=ANY)
    if got.returncode:
        print("the salvage:", tablet("device", "salvage", allow=ANY).stdout)
        app.start()
        print("the second try:", send())
    verdict(got.returncode == 0, got.stdout + got.stderr)
