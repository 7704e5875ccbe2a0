"""cleat-6. 0.4.0 is killed, and its log is cut between two frames. The upgraded device must keep its edits, or say that it has
lost some.

Control: the log is whole.
"""
import json
import os

from rig import ANY, CONTROL, Rig, set_to, verdict
from rig.api import App
from rig.programs import CLI
from rig.releases import released

HEADER, FRAME = 32, 24 + 16384

with Rig(cli=released("0.4.0")) as rig:
    tablet = rig.admin
    tablet.put("tally", {"n": 0})
    app = App(tablet)
    for n in range(1, 7):
        app.edit("tally", set_to("/n", n))
    app.kill()
    if not CONTROL:
        log = tablet.home / "store.db-wal"
        os.truncate(log, HEADER + log.stat().st_size // 2 // FRAME * FRAME)
    tablet.cli = CLI
    got = tablet.doc("get", "tally", allow=ANY)
    if "salvage" in got.stderr:
        verdict(not CONTROL and "earlier moment" in tablet("device", "salvage").stdout and "n" in tablet.get("tally"),
                "it asked for a salvage")
    verdict(json.loads(got.stdout) == {"n": 6}, f"it opened with {got.stdout.strip()}")
