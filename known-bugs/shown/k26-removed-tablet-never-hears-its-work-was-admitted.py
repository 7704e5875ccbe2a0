#!/usr/bin/env python3
"""K26. A removed tablet hands in an edit, which is held and then admitted. After its next sync it must no longer call that
edit held. Control: the tablet is added to the space again. Needs openbugs.py."""
from openbugs import *

with Rig() as rig:
    rig.admin.put("survey", {"hull": "unchecked"})
    ada = rig.device("ada")
    ada.edit("survey", [set_to("/hull", "CRACKED")])
    rig.admin("space", "remove", rig.space, "ada")
    settle(rig.admin, ada)
    rig.admin("space", "admit", rig.space, "--all")
    if CONTROL:
        rig.admin("space", "add", rig.space, "ada", "--role", "writer")
    rig.admin.sync()
    need(rig.admin.get("survey") == {"hull": "CRACKED"}, "the edit was not admitted")
    ada.sync()
    ada.sync()
    status = ada("doc", "status", rig.space, "survey").stdout.strip()
    verdict(status == "saved", f"the edit is admitted; its author is up to date, calls the report {status!r}, and reads {ada.shows('survey').strip()}")
