#!/usr/bin/env python3
"""app-11, the rest. Two devices fill in one field. One settles the conflict and undoes that. Each entry must still be
shown with its own author. Control: nothing is settled. Needs openbugs.py."""
from openbugs import *

with Rig() as rig:
    ada, bo = two_apps(rig)
    ada.edit(set_to("/vessel", "MV Australis"))
    bo.edit(set_to("/vessel", "MV Borealis"))
    meet(ada, bo)
    if not CONTROL:
        ada.choose("Australis")
        ada("POST", ada.doc("/undo"))
    authors = {entry["value"]: entry["author"] for conflict in ada.get()["conflicts"] for entry in conflict["values"]}
    verdict(authors == {"MV Australis": "ada", "MV Borealis": "admin"}, f"the conflict has {authors}")
