#!/usr/bin/env python3
"""app-8. Someone settles a conflict over one word of the notes, undoes that, and settles it again. What a shipmate typed
elsewhere in the notes meanwhile must stay. Control: it is settled once. Needs openbugs.py."""
from openbugs import *

with Rig() as rig:
    ada, bo = two_apps(rig, notes="Coating is good. Stern dry.")
    ada.edit(splice(11, "poor", delete=4))
    bo.edit(splice(11, "fair", delete=4))
    meet(ada, bo)
    if not CONTROL:
        ada("POST", ada.doc("/undo"), {"changes": [ada.choose("is poor.")]})
        meet(ada, bo)
    bo.edit(splice(len(bo.notes()), " Rudder CRACKED."))
    ada.choose("is fair.")
    meet(ada, bo)
    notes = bo.notes()
    verdict(notes == "Coating is fair. Stern dry. Rudder CRACKED.", f"the notes read {notes!r}")
