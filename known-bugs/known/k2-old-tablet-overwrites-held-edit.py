#!/usr/bin/env python3
"""K2. On 0.1.0, Ada's finding is held. Bo cannot see it, and writes the same field. The administrator upgrades, and admits the finding.
It must show, or be offered in a conflict. Control: all have the present version."""
from known import *

with Rig(cli=CLI if CONTROL else released()) as rig:
    ada, bo = rig.device("ada"), rig.device("bo")
    ada.put("survey", {"hull": "unchecked"})
    settle(ada, bo, rig.admin)
    ada.edit("survey", set_to("/hull", "CRACKED"))
    ada.sync()  # A node of 0.1.0 would refuse it after the removal.
    rig.admin("space", "remove", rig.space, "ada", "--offline")
    rig.admin.sync()
    bo.sync()
    need(bo.get("survey") == {"hull": "unchecked"}, "the edit is not held")
    bo.edit("survey", set_to("/hull", "sound"))
    settle(bo, rig.admin)
    rig.stop_cluster()
    rig.cli = rig.admin.cli = CLI
    rig.start_cluster()
    history = json.loads(rig.admin("doc", "history", rig.space, "survey", "--json").stdout)
    need([change["held"] for change in history].count(True) == 1, f"the office has no held edit: {history}")
    rig.admin("space", "admit", rig.space, "--all")
    rig.admin.sync()
    value, open_ones = rig.admin.get("survey"), conflicts(rig.admin, "survey")
    verdict("CRACKED" in json.dumps([value, open_ones]), f"after the admission: {json.dumps(value)}, with {len(open_ones)} conflicts")
