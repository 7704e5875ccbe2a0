"""marlin-3. Under 0.4.0 a write fails for lack of room, and the app is killed. No confirmed edit is missing, so the upgraded
device must open.

Control: there is room.
"""
import resource

from rig import ANY, CONTROL, Rig, need, said, set_to, verdict
from rig.api import App
from rig.programs import CLI
from rig.releases import released

with Rig(cli=released("0.4.0")) as rig:
    tablet = rig.admin
    tablet.put("tally", {"n": 0})
    app = App(tablet)
    app.edit("tally", set_to("/n", 1))
    seen = app.get("tally")["heads"]
    if not CONTROL:
        room = ((tablet.home / "store.db-wal").stat().st_size // 4096 + 2) * 4096
        resource.prlimit(app.process.pid, resource.RLIMIT_FSIZE, (room, room))
    status, answer = app.try_edit("tally", set_to("/m", 2), seen=seen, id="one")
    need((status == 200) == CONTROL, f"the write got {status} {answer}")
    app.kill()
    tablet.cli = CLI
    got = tablet.doc("get", "tally", allow=ANY)
    verdict(got.returncode == 0, said(got))
