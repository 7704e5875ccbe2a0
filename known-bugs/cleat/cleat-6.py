"""0.4.0 is killed, and its log is cut between two frames. The device must keep its edits, or say that it has lost some.

--control leaves the log whole.
"""
import sys; sys.dont_write_bytecode = True
from cleatlib import *

with Ship(cli=released("629add77")) as rig:
    tablet = rig.admin
    tablet.put("d", {"n": 0})
    app = App(tablet)
    for n in range(1, 7):
        need(app.edit({"op": "add", "path": "/n", "value": n}, name="d")[0] == 200, "an edit failed")
    app.kill()
    log, frame = tablet.home / "store.db-wal", 24 + 16384
    half = log.stat().st_size // 2
    CONTROL or os.truncate(log, 32 + half // frame * frame)
    tablet.cli = CLI
    got = tablet("doc", "get", rig.space, "d", allow=ANY)
    if "salvage" in got.stderr:
        verdict(not CONTROL and "earlier moment" in tablet("device", "salvage").stdout and "n" in tablet.get("d"), "it asked for a salvage")
    verdict(json.loads(got.stdout) == {"n": 6}, f"it opened with {got.stdout.strip()}")
