"""An undo with an id is in a page of unsealed edits that rots. After the salvage the caller sends it again.
If the answer is 200, the edit must be undone.

The control salvages with nothing damaged.
"""
from hatchlib import *

DOC = "spaces/aurora/documents/hull"
with Rig() as rig:
    ann = rig.admin
    with App(ann) as api:
        api("PUT", DOC, {"thickness": 6})
        slip = api("PUT", DOC, {"thickness": 60})[1]["change"]
        need(api("POST", "sync", {})[1]["up_to_date"], "not synced")
        api("PUT", "online", {"online": False})
        undo = {"changes": [slip], "id": "undo-1"}
        need(api("POST", DOC + "/undo", undo)[0] == 200, "the undo was refused")
    if not CONTROL:
        rot(ann, pages(ann)[0])
    salvage(ann)
    with App(ann) as api:
        code, answer = api("POST", DOC + "/undo", undo)
        view = api("GET", DOC)[1]
        known = answer.get("change") in [each["id"] for each in api("GET", DOC + "/history")[1]["revisions"]]
    verdict(code != 200 or view["value"] == {"thickness": 6},
            f"the undo answers {code}; its change is in the history: {known}; the report is {view['value']}, {view['status']}")
