#!/usr/bin/env python3
"""stamp-3. On 0.4.0, two people each add a whole sentence at the end of a text. It merges, and is signed and issued.
After the upgrade, with no edit, it must still be 'signed'. Control: the first sentence ends in 'hatch.', not 'vent.'."""
from stamplib import *

with Rig(cli=old()) as rig:
    anna, ben = rig.admin, rig.device("ben")
    text = f"Checked the {'hatch' if CONTROL else 'vent'}."
    anna.put("survey", {"notes": text})
    settle(anna, ben)
    for d, at, more in ((anna, len(text), " Pump works."), (ben, len(text), " Mesh is whole.")):
        d.edit("survey", [{"op": "splice", "path": "/notes", "at": at, "insert": more}])
    settle(ben, anna)
    sign(anna, "survey")
    settle(anna, ben)
    need(review(ben, "survey")["state"] == "signed", "0.4.0 does not call it signed")
    value = ben.get("survey")
    upgrade(rig, anna, ben)
    settle(anna, ben)
    states = [review(d, "survey")["state"] for d in (anna, ben)]
    verdict(states == ["signed"] * 2, f"it is {states}; same value: {ben.get('survey') == value}; conflicts: {conflicts(ben, 'survey') or 'none'}")
