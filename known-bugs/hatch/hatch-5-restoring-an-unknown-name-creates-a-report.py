"""POST /edits with "deleted": false names a report that never existed. POST /restore refuses that. No report may appear.

The control uses POST /restore.
"""
from hatchlib import *

DOC = "spaces/aurora/documents/hul"
with Rig() as rig, App(rig.admin) as api:
    code, _ = api("POST", DOC + "/restore") if CONTROL else api("POST", DOC + "/edits", {"deleted": False})
    api("POST", "sync", {})
    found, view = api("GET", DOC)
    verdict(found == 404, f"the restore answers {code}; GET answers {found}, value {view.get('value')}, status {view.get('status')}")
