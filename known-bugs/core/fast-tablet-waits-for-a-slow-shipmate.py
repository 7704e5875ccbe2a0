#!/usr/bin/env python3
"""Two tablets hold one unsent photo of 3 MB. Anna starts to sync over 128 kbit/s. Ben, who has since edited that report, syncs over
a fast link of his own (60 ms round trip). His edit is not saved until Anna's link has carried the whole photo.
--control: Anna is killed while Ben waits, and he takes over (SEA-12)."""
from shiprig import *

with ShipRig() as rig:
    anna, ben = rig.device("anna"), rig.device("ben")
    anna.sync()
    anna.put("hull", {"n": 1})
    attach(rig, anna, "hull", "crack.jpg", 3_000_000)
    port = rig.port + 90
    server = anna.start("peer", "serve", "--port", port)
    time.sleep(6)
    ben("sync", "--peer", f"127.0.0.1:{port}")
    server.terminate()
    server.wait()
    ben.put("hull", {"n": 2})
    rig.delay, rig.up_rate = 0.03, 16_000
    before = len(bodies(rig, 0))
    slow = anna.start("sync")
    need(wait_for(lambda: len(bodies(rig, 0)) > before + 1, 60), "Anna's upload did not start")
    rig.up_rate = None
    if CONTROL:
        threading.Timer(8, slow.kill).start()
    began = time.time()
    report = sync(ben, timeout=60)
    verdict(report["up_to_date"], f"Ben's sync, after {time.time() - began:.0f} s: {json.dumps(report)}")
