"""At sea a tablet attaches the wrong photo, hands its work to a shipmate, and then detaches the photo. One bit of an earlier bundle rots
on the shipmate, which is salvaged and syncs first. Once both have synced, the office's report must not have the photo.

Control: nothing rots.
"""
import os

from rig import ANY, CONTROL, hand, said, settle, verdict
from rig.api import App
from tally8lib import bodies, new_rig, rot

with new_rig() as rig:
    author, carrier = rig.crew(author="writer", carrier="writer")
    author.put("survey", {"hull": "cracked"})
    settle(author, carrier)
    photo, before = os.urandom(100_000).hex(), bodies(carrier)
    author.put("ships-log", {"wind": 4})
    hand(author, carrier)
    log, = [value for key, value in bodies(carrier).items() if key not in before]
    author.doc("attach", "survey", "wrong.jpg", rig.file(photo))
    hand(author, carrier)
    app = App(author)
    app("DELETE", app.doc("survey") + "/attachments/wrong.jpg")
    app.stop()
    if not CONTROL:
        rot(carrier, log)
        carrier("device", "salvage")
    settle(carrier, author, rig.admin)
    got = rig.admin.doc("attachment", "survey", "wrong.jpg", "--fetch", allow=ANY)
    verdict(got.stdout != photo, f"the office's report is {rig.admin.status_of('survey')}, and has {'the photo' if got.stdout == photo else 'no photo'}; "
                                 f"conflicts: {said(rig.admin.doc('conflicts', 'survey', allow=ANY))}")
