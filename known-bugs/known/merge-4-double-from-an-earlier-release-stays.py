#!/usr/bin/env python3
"""merge-4. Two tablets of 0.2.0 both bring back one removed finding, and one then edits it. Once upgraded, they must show one finding, or a
conflict. Control: they have the present version throughout."""
from known import *

with Rig(cli=CLI if CONTROL else released("f9c3d0b0")) as rig:
    ada, bo = rig.device("ada"), rig.device("bo")
    ada.put("survey", {"findings": [{"id": "f1", "text": "dent", "severity": 1}]})
    settle(ada, bo)
    ada.edit("survey", [{"op": "remove", "path": "/findings/0"}])
    bo.edit("survey", set_to("/findings/0/severity", 5))
    settle(ada, bo)
    for device in (ada, bo):
        found = conflicts(device, "survey")
        need(len(found) == 1, "there is no conflict to settle")
        device("doc", "resolve", rig.space, "survey", found[0]["id"], 1)
    ada.edit("survey", set_to("/findings/0/closed", True))
    settle(ada, bo)
    bo.cli = CLI
    value, open_ones = bo.get("survey"), conflicts(bo, "survey")
    verdict(len(value["findings"]) == 1 or bool(open_ones), f"{json.dumps(value)}, with {len(open_ones)} conflicts")
