#!/usr/bin/env python3
"""Three nodes were off for two days. `backup confirm` is run with the key, in the cluster's own folder.
That covers the stores beside it, so all three must serve once they start. Control: all three run when the command does."""
from vaultlib import *

with Ops() as rig:
    rig.admin.put("survey", {"hull": "cracked"})
    rig.admin.sync()
    need(until(lambda: all((rig.node(n) / "last-run").exists() for n in range(3)), 30), "the nodes noted no run")
    rig.op("down")
    reboot(rig, 0, 1, 2)
    for n in range(3):
        (rig.node(n) / "last-run").write_text(time.strftime("%Y-%m-%dT%H:%M:%SZ\n", time.gmtime(time.time() - 2 * 86400)))
    early = [0, 1, 2] if CONTROL else []
    each(lambda n: rig.op("start", "--node", n), early)
    say(said(rig.confirm(0, "--operator-key", rig.cluster / "operator.key")))
    each(lambda n: rig.op("start", "--node", n), range(3))
    served = rig.serving(3, 40)
    verdict(served, said(rig.op("status", allow=ANY)))
