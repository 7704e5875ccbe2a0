"""marlin-2. A tablet's folder moves to a new disk under 0.4.0, and syncs from there. It is upgraded at sea, with an edit
waiting. That edit must be taken.

Control: the folder stays where it was.
"""
import shutil

from rig import CONTROL, Rig, set_to, verdict
from rig.api import App
from rig.programs import CLI
from rig.releases import released

with Rig(cli=released("0.4.0")) as rig:
    tablet = rig.admin
    tablet.put("survey", {"defects": []})
    if not CONTROL:
        old, tablet.home = tablet.home, shutil.copytree(tablet.home, rig.dir / "new-disk")
        shutil.rmtree(old)
    tablet.sync()
    rig.operate("down")
    app = App(tablet)
    seen = app.get("survey")["heads"]
    app.stop()
    tablet.cli = CLI
    app.start()
    status, answer = app.try_edit("survey", set_to("/defects/-", "crack"), seen=seen, id="one")
    verdict(status == 200, f"the edit got {status} {answer}")
