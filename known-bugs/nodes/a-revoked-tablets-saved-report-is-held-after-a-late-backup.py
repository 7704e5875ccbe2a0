"""bilge-5. A tablet saves a report after the nightly backups. The cluster is restored. The tablet is lost, and revoked. One
node's newer backup turns up, and is handed over by the manual. The saved report must be in effect for a reader.

--own-disk: what turns up is the node's own disk. --control: the same store is there in time for the restore.
"""
import sys
import time

from bilgelib import restore_with_a_late_store
from rig import ANY, CONTROL, Rig, need, said, verdict

with Rig() as rig:
    tablet, reader = rig.crew(tablet="writer", reader="reader")
    rig.back_up()
    tablet.put("survey", {"hull": "cracked"})
    tablet.sync()
    need(tablet.status_of("survey") == "saved", "it was not saved")
    time.sleep(6)

    hand_over = restore_with_a_late_store(rig, 2, CONTROL, "--own-disk" in sys.argv)
    rig.admin("org", "revoke", tablet.name)
    rig.admin.sync()
    hand_over()
    for device in rig.admin, rig.admin, reader:
        device.sync()
    got = reader.doc("get", "survey", allow=ANY)
    verdict("cracked" in got.stdout, f"the reader is up to date, and 'doc get' says {said(got)!r}")
