#!/usr/bin/env python3
"""K24. A writer is made a reader, and a shipmate carries that to the cluster. An edit that the reader makes afterwards
must have no effect. Control: the administrator syncs the demotion itself. Needs openbugs.py."""
from openbugs import *

with Rig() as rig:
    rig.admin.put("survey", {"hull": "CRACKED"})
    ada, bo = rig.device("ada"), rig.device("bo")
    rig.admin("space", "add", rig.space, "ada", "--role", "reader")
    if CONTROL:
        rig.admin.sync()
    else:
        rig.admin("file", "write", rig.dir / "demotion")
        bo("file", "read", rig.dir / "demotion")
    bo.sync()
    ada.edit("survey", [set_to("/hull", "sound")])
    ada.try_sync(60)
    need("reader" in ada("space", "list").stdout, "the demotion did not reach the cluster")
    settle(rig.admin, bo)
    values = [device.get("survey")["hull"] for device in (rig.admin, bo)]
    verdict(values == ["CRACKED"] * 2, f"the cluster had the demotion before the edit was made; the administrator and a shipmate read {values}")
