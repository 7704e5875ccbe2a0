#!/usr/bin/env python3
"""ledger-25. Nodes 0 and 1 ack an edit. Node 1 dies, node 0 reboots on a snapshot of its whole disk, and the operator vouches for it.
A reader must not be "up to date" without the edit. Control: node 0 keeps its disk."""
from ledger import *

with Rig() as rig:
    ada, bo = rig.device("ada"), rig.device("bo")
    rig.stop_cluster()
    shutil.copytree(rig.node(0), rig.dir / "old")
    operate(rig, "up")
    rig.kill(2)
    ada.put("survey", {"hull": "CRACKED"})
    ada.sync()
    rig.kill(0, 1)
    reboot(rig, 0, 2)
    if not CONTROL:
        for old in (rig.dir / "old").iterdir():  # A snapshot keeps each file's inode.
            if (now := rig.node(0) / old.name).is_file():
                now.write_bytes(old.read_bytes())
                now.replace(old)
        shutil.rmtree(rig.node(0))
        (rig.dir / "old").rename(rig.node(0))
    rig.start(0, 2)
    operate(rig, "vouch", allow=ANY)
    result, has = report(bo, 30), "CRACKED" in bo.shows("survey")
    verdict(has or not result["up_to_date"], f"up to date: {result['up_to_date']}; has the acked edit: {has}")
