"""futtock-1. A tablet writes a report, and its folder is copied before it syncs. It edits again, and saves both edits. An admin
who has them removes it. The tablet is put back from the copy, and syncs. The report is saved and in effect for every member,
so the tablet must not hide it until an admin admits it.

Control: the folder is copied after a sync.
"""
from rig import ANY, CONTROL, Rig, need, said, settle, verdict
from rig.disks import copy_folder

with Rig() as rig:
    tablet = rig.device("tablet")
    tablet.put("survey", {"hull": "cracked"})
    if CONTROL:
        tablet.sync()
    put_back = copy_folder(tablet)
    tablet.put("survey", {"hull": "cracked", "keel": "sound"})
    tablet.sync()
    rig.admin("space", "remove", rig.space, "tablet")
    rig.admin.sync()
    put_back()
    settle(tablet, rig.admin)
    need("cracked" in rig.admin.shows("survey"), "the admin lacks the report")
    status = said(tablet.doc("status", "survey", allow=ANY))
    seen = tablet.shows("survey")
    verdict("cracked" in seen and status == "saved", f"the tablet calls its report {status!r}, and shows {seen or 'nothing'}")
