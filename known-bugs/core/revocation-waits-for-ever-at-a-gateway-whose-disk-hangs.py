#!/usr/bin/env python3
"""One node's fsyncs hang. An administrator revokes a tablet, and syncs. If that node is its gateway, the sync never leaves it.
The device picks its gateway at random, so the script revokes up to eight tablets. --control freezes the whole node instead."""
from disklib import *

with Rig() as rig:
    disk = FaultyDisk(rig, 0)
    disk.restart()
    need(all_serve(rig), "the nodes do not serve")
    rig.admin.sync()
    try:
        rig.signal(0, signal.SIGSTOP) if CONTROL else disk.set(hang_fsyncs=1)
        for n in range(8):
            rig.enrol(f"t{n}")
            need(sync(rig.admin, timeout=40)["up_to_date"], "a sync without a revocation failed")
            rig.admin("org", "revoke", f"t{n}", "--offline")
            began = time.time()
            report = sync(rig.admin, timeout=40)
            print(n, report["up_to_date"], f"{time.time() - began:.0f} s", report["problems"], flush=True)
            if not report["up_to_date"]:
                verdict(False, f"with two sound nodes, the sync of a revocation did not end in 40 s: {report['problems']}")
        verdict(True, "all eight revocations were saved")
    finally:
        disk.set(hang_fsyncs=0)
        rig.signal(0, signal.SIGCONT)
