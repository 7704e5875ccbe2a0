#!/usr/bin/env python3
"""One node has a cold tier, as in a trial or a rollout, and moves a photo out. It is drained, and still runs with its buckets.
The report is then erased. Both buckets must lose the photo.

--control does not drain it.
"""
from drydocklib import *

with Ops(nodes=4) as rig:
    s3 = Store(rig)
    rig.admin.put("medical", {"title": "Cook"})
    rig.attach(rig.admin, rig.space, "medical", "p.jpg", 3_000_000)
    rig.admin.sync()
    a, b = s3.bucket("first"), s3.bucket("second")
    n = rig.replicas(rig.space)[0]
    rig.restart_in_turn([n], cold=cold(a, b, after_days=0))
    need(until(lambda: rig.metric(n, "cold_moved_bytes") >= 3_000_000, 90), "the photo did not go cold")
    if not CONTROL:
        rig.op("drain", "--node", n)
    erase(rig, "medical")
    gone = until(lambda: not a.packs() and not b.packs(), 35)
    verdict(gone, f"after the erasure the buckets hold {len(a.packs())} and {len(b.packs())} packs; {said(rig.op('status', allow=ANY), 120)}")
