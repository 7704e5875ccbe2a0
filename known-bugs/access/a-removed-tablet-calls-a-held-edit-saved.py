"""rudder-5. A tablet's app is online and idle when head office removes it from the space, and syncs. Five seconds later its user
edits. That edit is held on arrival, so the tablet must not call it saved.

Control: the tablet is told to sync once after the removal.
"""
import time

from rig import CONTROL, Rig, set_to, until, verdict
from rig.api import App

with Rig() as rig:
    office = rig.admin
    office.put("survey", {"port": "Bergen"})
    tablet = App(rig.device("tablet"))
    tablet.set_online(True)
    tablet.sync()
    office("space", "remove", rig.space, "tablet")
    office.sync()
    if CONTROL:
        tablet.sync()
    time.sleep(5)
    status, answer = tablet.try_edit("survey", set_to("/port", "Riga"))
    if status != 200:
        verdict(True, f"the edit is refused: {answer['message']}")
    until(lambda: tablet.get("survey")["status"] != "on_device", 10)
    shown = tablet.get("survey")
    office.sync()
    verdict(shown["status"] != "saved", f"the tablet shows {shown['value']} as {shown['status']}; the office has {office.get('survey')}")
