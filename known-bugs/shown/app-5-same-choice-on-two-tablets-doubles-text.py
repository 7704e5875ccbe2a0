#!/usr/bin/env python3
"""app-5. Two people settle one conflict in the notes apart, with the same choice. The chosen words must show once.
Control: only one of them settles it. Needs openbugs.py."""
from openbugs import *

with Rig() as rig:
    ada, bo = two_apps(rig, notes="Bow plating sound.")
    ada.edit(splice(12, "dented", delete=5))
    bo.edit(splice(0, "Stern frame cracked", delete=17))
    meet(ada, bo)
    for app in (ada,) if CONTROL else (ada, bo):
        app.choose("Bow plating dented.")
    for _ in range(3):
        meet(ada, bo)
    notes = [ada.notes(), bo.notes()]
    verdict(notes == ["Bow plating dented."] * 2, f"the choice was 'Bow plating dented.'; the tablets read {notes}")
