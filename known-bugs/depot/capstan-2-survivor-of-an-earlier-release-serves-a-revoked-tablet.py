"""A 0.2.0 cluster is being upgraded. Node 2 is down and misses both the upgrade and an acked revocation. Nodes 0 and 1 are lost with their
folders, and come from backups. Node 2 starts, still on 0.2.0. The revoked tablet must not be served. --control: node 2 is upgraded before it starts."""
from lab import *

OLD = released("f9c3d0b0")
with Lab(cli=OLD) as rig:
    thief = rig.device("thief")
    rig.admin.put("report", {"made": "while the tablet was away"})
    rig.admin.sync()
    rig.cli = CLI
    for n in 0, 1:
        rig.op("stop", "--node", n), rig.start(n), rig.op("wait", "--timeout", 60)
    rig.back_up(0, 1)
    rig.op("stop", "--node", 2)
    rig.admin("org", "revoke", "thief")
    rig.admin.sync()
    rig.burn(0, 1, folders=True)
    rig.launch(0, 1)
    run("cluster", "start", "--dir", rig.cluster, "--node", 2, cli=CLI if CONTROL else OLD)
    after = thief.try_sync(30)
    verdict(not thief.shows("report"), f"the revoked tablet's sync: exit {after.returncode}, {said(after)}; it reads {thief.shows('report')!r}")
