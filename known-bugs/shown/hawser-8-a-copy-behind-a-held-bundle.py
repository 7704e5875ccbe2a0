#!/usr/bin/env python3
"""hawser-8, the rest. A tablet seals an increment, is restored, seals it again, and is removed. An administrator admits one copy,
and not the unrelated edit before it. The increment must no longer be called held. Control: that edit was saved before the removal."""
import re
from openbugs import *


def hand_over(tablet, name):
    tablet("file", "write", tablet.rig.dir / name)
    return tablet.rig.dir / name


with Rig() as rig:
    office, tablet = rig.admin, rig.device("tablet")
    tablet.put("hull", {"cracks": 0})
    tablet.sync()
    tablet.put("log", {"wind": 5})
    tablet.sync() if CONTROL else hand_over(tablet, "log")
    tablet.edit("hull", [{"op": "increment", "path": "/cracks", "by": 5}])
    restore = rig.backup(tablet.home)
    files = [hand_over(tablet, "first")]
    restore()
    tablet.edit("hull", [set_to("/berth", 7)])
    files.append(hand_over(tablet, "second"))
    office("space", "remove", rig.space, "tablet")
    office.sync()

    office("file", "read", files[0])
    listed = office("space", "held", rig.space).stdout
    print(listed)
    bundles = re.findall(r"\b[0-9a-f]{12,}\b", listed)
    office("space", "admit", rig.space, bundles[-1])
    office("file", "read", files[1])
    need(office.get("hull") == {"cracks": 5}, f"the increment does not show alone: {office.get('hull')}")
    held = " ".join(office("space", "held", rig.space, "--show").stdout.split())
    need("/berth" in held, "the second copy is not held: " + held)
    verdict("/cracks" not in held, "the increment shows; held: " + held)
