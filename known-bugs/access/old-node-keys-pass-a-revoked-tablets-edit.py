"""ledger-22. A member runs old copies of the nodes' folders, whose keys have been rotated since. They sign for an edit that
a revoked tablet made too late, and it brings that to the real cluster. A reader who has heard must not show the edit.

With --dating the member also hears of the revocation and syncs with the copies again, so that they sign a Dating too.
Control: it takes the edit by file.
"""
import sys

from rig import ANY, CONTROL, Rig, hand, settle, verdict
from rig.disks import image

with Rig() as rig:
    thief, mate, reader = rig.crew(thief="writer", mate="reader", reader="reader")
    office = rig.deputy("office", in_space=False)
    settle(thief, mate)
    rig.operate("down")
    old = image(rig.cluster, rig.dir / "old")
    rig.operate("up")
    for n in range(rig.size):
        rig.operate("rotate", "--node", n)
    office("org", "revoke", "thief")
    settle(office, reader)
    thief.put("report", {"hull": "FORGED"})
    if CONTROL:
        hand(thief, mate)
    else:
        rig.operate("down")  # The copies have the same addresses.
        rig.start_cluster_in(old)
        thief.sync()
        mate.sync()
        if "--dating" in sys.argv:
            thief.put("other", {"a": 1})
            hand(thief, mate)
            hand(reader, mate, allow=ANY)
            mate.try_sync(30)
        rig.operate("down", folder=old)
        rig.operate("up")
    settle(mate, reader)
    seen = reader.shows("report")
    verdict("FORGED" not in seen, f"the reader shows {seen or 'nothing'}")
