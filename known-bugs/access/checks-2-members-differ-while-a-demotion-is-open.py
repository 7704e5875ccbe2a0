#!/usr/bin/env python3
"""checks-2. A tablet edits after its demotion has reached the cluster, and before an admin has closed that. One member has asked the replicas,
and another has the same items only from that shipmate. They must show the same (P3). Control: the second member syncs too."""
from crew import *

with Rig() as rig:
    demoted, ashore, at_sea = rig.device("demoted"), rig.device("ashore"), rig.device("at-sea")
    rig.admin.put("survey", {"hull": "sound"})
    settle(rig.admin, demoted, ashore, at_sea)
    rig.admin("space", "add", rig.space, "demoted", "--role", "reader")
    rig.admin("file", "write", rig.dir / "demotion")
    ashore("file", "read", rig.dir / "demotion")
    ashore.sync()
    demoted.put("survey", {"hull": "cracked"})
    demoted.try_sync(30)
    ashore.sync()
    ashore("file", "write", rig.dir / "all", "--space", rig.space)
    at_sea("file", "read", rig.dir / "all")
    if CONTROL:
        at_sea.sync()
    shown = [device.shows("survey").strip() for device in (ashore, at_sea)]
    verdict(shown[0] == shown[1], f"they show {shown}")
