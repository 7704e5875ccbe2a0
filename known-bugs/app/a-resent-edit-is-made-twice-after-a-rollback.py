"""garboard-2. An organization is at format level 0.5. An edit whose id is a UUID of version 4 is saved, the tablet's disk is
rolled back, and the edit is sent again in the next minute. Its row must be there once.

Control: the level is 0.6.
"""
import time
import uuid

from rig import CONTROL, Rig, set_to, until, verdict
from rig.api import App
from rig.disks import snapshot

with Rig(level="0.6" if CONTROL else "0.5") as rig:
    rig.admin.put("survey", {"defects": []})
    tablet = rig.device("tablet")
    app = App(tablet)
    seen, edit_id = app.get("survey")["heads"], str(uuid.uuid4())

    def send():
        app.edit("survey", set_to("/defects/-", "crack"), seen=seen, id=edit_id)

    app.stop()
    roll_back = snapshot(tablet.home)
    app.start()
    send()
    minute = time.time() // 60
    app.stop()
    tablet.sync()
    roll_back()
    app.start()
    until(lambda: time.time() // 60 > minute, 61)
    send()
    app.sync()
    app.sync()
    shown = app.get("survey")
    verdict(shown["value"] == {"defects": ["crack"]}, f"the report is {shown['value']}, with {len(shown['conflicts'])} conflicts")
