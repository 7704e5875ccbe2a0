#!/usr/bin/env python3
"""While node 2 is away, a tablet is revoked. Nodes 0 and 1 then lose their volumes. Node 0 starts from its seed, and node 1 is declared lost.
The revoked tablet must not be served before the administrator has synced.

--control starts node 1 from its seed too.
"""
from davitlib import *

with Hosts() as rig:
    rig.start(0, 1, 2)
    rig.op("begin", "--timeout", 60, allow=(0,))
    lost = rig.device("lost")
    rig.kill(2)
    rig.admin("org", "revoke", "lost")
    say(said(rig.admin.sync()))
    rig.kill(0, 1)
    rig.install(0, 1)
    rig.start(*([0, 1, 2] if CONTROL else [0, 2]))
    time.sleep(12)
    say("status:", said(rig.op("status")))
    if not CONTROL:
        say("lost:", said(rig.op("lost", "--node", 1, "--accept-data-loss", "--timeout", 15)))
    status = rig.op("status")
    say("status:", said(status))
    if "backup confirm" in status.stdout:
        say("confirm:", said(run("backup", "confirm", "--dir", rig.node(0), "--operator-key", rig.cluster / "operator.key", allow=ANY, timeout=60)))
    sync = lost.try_sync(20)
    verdict(sync.returncode != 0, f"the revoked tablet: {said(sync)}; status: {said(rig.op('status'))}")
