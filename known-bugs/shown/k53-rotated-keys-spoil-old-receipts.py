#!/usr/bin/env python3
"""K53, what remains, and has no safe fix. A courier gets receipts for a tablet's work, and two nodes' keys are then rotated. The receipts must still check
out on a tablet that has the present cluster.json. Control: no rotation. Needs openbugs.py."""
from openbugs import *

with Rig() as rig:
    tablet, cluster = rig.admin, rig.cluster / "cluster.json"
    tablet.sync()
    tablet.put("survey", {"hull": "CRACKED"})
    tablet("file", "write", rig.dir / "work")
    run("file", "deliver", rig.dir / "work", "--cluster", cluster, "--receipts", rig.dir / "receipts")
    if not CONTROL:
        run("cluster", "rotate", "--dir", rig.cluster, "--node", "0,1")
    tablet("org", "connect", cluster)
    read = tablet("file", "read", rig.dir / "receipts", allow=ANY)
    unacked = json.loads(tablet("status", "--json").stdout)["unacked_changes"]
    verdict(unacked == 0, f"{unacked} changes are unacked; reading the receipts said: {' '.join((read.stdout + read.stderr).split())}")
