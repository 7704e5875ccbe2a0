#!/usr/bin/env python3
"""A tablet on a satellite link (600 ms round trip) runs `sync --metered`, while a colleague ashore uploads two small photos a second.
The sync never ends. --control leaves out --metered: the same sync then ends, though it also fetches every photo."""
from shiprig import *

with ShipRig() as rig:
    tablet = rig.device("tablet")
    rig.delay = 0.3
    shore = rig.spawn(["java", rig.near["BLINDRELAY_JAVA_OPTS"], "-cp", JAR, Path(__file__).resolve().with_name("Photos.java"),
                       rig.admin.home, rig.space, 500, 100, 20_000])
    need(shore.stdout.readline().strip() == "started", "the uploader did not start")
    time.sleep(3)
    tablet.put("hull", {"n": 1})
    began = time.time()
    report = sync(tablet, *([] if CONTROL else ["--metered"]), timeout=60)
    need(shore.poll() is None, "the uploader has stopped")
    verdict(report["up_to_date"], f"after {time.time() - began:.0f} s: {json.dumps(report)}")
