#!/usr/bin/env python3
"""TABLETS-7, what remains. A space is larger than the tablet's disk, and the tablet has an edit of its own in it that no complete sync
has covered. The documented cure (unfollow, sync, free) must work. Control: the edit was synced before the space grew. Needs cc."""
from faults import *

with Rig() as rig:
    t1 = rig.device("t1")
    t1.put("hull", {"notes": "my own report"})
    if CONTROL:
        t1.sync()
    rig.admin.put("old", {})
    rig.admin("doc", "attach", rig.space, "old", "video", photo(rig, 20_000_000))
    rig.admin.sync()
    small = disk(t1, bytes=12_000_000)
    first = t1("sync", "--timeout", 30, env=small, allow=ANY)
    need("full" in first.stderr, "the sync did not run out of room: " + said(first))
    t1("space", "unfollow", rig.space, env=small, allow=ANY)
    synced = t1("sync", "--timeout", 30, env=small, allow=ANY)
    freed = t1("space", "unfollow", rig.space, "--free", env=small, allow=ANY)
    rig.admin.sync()
    verdict(freed.returncode == 0, f"the report reached the office: {'my own' in rig.admin.shows('hull')}; sync: {said(synced)}; free: {said(freed)}")
