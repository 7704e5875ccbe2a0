"""ledger-22, the rest: a member runs old copies of the nodes' folders, whose keys have been rotated since. They sign for an edit that
a revoked tablet made too late, and it brings that to the real cluster. A reader who has heard must not show the edit.

With --dating the member also hears of the revocation and syncs with the copies again, so that they sign a Dating and not just a Proof.
Control: it takes the edit by file.
"""
from crew import *

with Rig() as rig:
    thief, mate, reader = crew(rig, thief="writer", mate="reader", reader="reader")
    office, old = outsider(rig), rig.dir / "old"
    settle(thief, mate)
    rig.stop_cluster()
    shutil.copytree(rig.cluster, old)
    run("cluster", "up", "--dir", rig.cluster)
    for n in range(rig.size):
        run("cluster", "rotate", "--dir", rig.cluster, "--node", n)
    office("org", "revoke", "thief")
    settle(office, reader)
    thief.put("report", {"hull": "FORGED"})
    if CONTROL:
        hand(thief, mate)
    else:
        rig.stop_cluster()  # The copies have the same addresses.
        try:
            run("cluster", "up", "--dir", old)
            thief.sync()
            mate.sync()
            if "--dating" in sys.argv:
                thief.put("other", {"a": 1})
                hand(thief, mate)
                hand(reader, mate, allow=ANY)
                mate.try_sync(30)
        finally:
            run("cluster", "down", "--dir", old, allow=ANY)
        run("cluster", "up", "--dir", rig.cluster)
    settle(mate, reader)
    verdict("FORGED" not in reader.shows("report"), f"the reader shows {reader.shows('report').strip() or 'nothing'}")
