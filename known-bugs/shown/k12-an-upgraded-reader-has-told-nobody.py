#!/usr/bin/env python3
"""K12, the rest. On 0.1.0 a string is held, typed into by someone who had it, and admitted. The nodes and one tablet are then
upgraded, and that tablet only reads. An old tablet with the same changes must show the same value, or not be up to date.
Control: the upgraded tablet syncs with the cluster."""
from known import *

with Rig(cli=released()) as rig:
    ada, bo, typist, old = map(rig.device, ("ada", "bo", "typist", "old"))
    settle(ada, bo, typist)

    def hand(to):
        file = rig.dir / f"for-{to.name}"
        ada("file", "write", file)
        to("file", "read", file)

    ada.put("survey", {"x": ""})
    hand(typist)
    ada.edit("survey", set_to("/x", "dent"))
    hand(bo)
    bo.edit("survey", splice("/x", 0, "deep "))
    typist.edit("survey", splice("/x", 0, "ab"))
    rig.admin("space", "remove", rig.space, "ada")
    rig.admin.sync()
    old.sync()
    hand(old)
    for device in typist, old:
        device.sync()
    old.edit("survey", splice("/x", 0, "", delete=1))
    for device in old, bo, rig.admin:
        device.sync()
    rig.admin("space", "admit", rig.space, "--all")
    settle(rig.admin, bo, old)

    rig.stop_cluster()
    rig.cli = bo.cli = CLI
    rig.start_cluster()
    if CONTROL:
        bo.sync()
    result = report(old, timeout=30)
    need(result["up_to_date"] or "build old" in str(result), f"the old tablet's sync failed: {result}")
    verdict(old.get("survey") == bo.get("survey") or not result["up_to_date"],
            f"the old tablet shows {old.get('survey')}, and the upgraded one {bo.get('survey')}; up to date: {result['up_to_date']}")
