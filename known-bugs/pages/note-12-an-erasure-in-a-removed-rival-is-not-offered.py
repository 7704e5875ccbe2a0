"""Ada and Bo overwrite the notes while apart. Bo gets both, and erases a sentence in hers, which shows. Meanwhile she removes hers,
gets his, and types in that. Bo's erasure must be offered. --control: she does not type."""
from served import *

with Rig() as rig:
    ada, bo = rig.device("ada"), rig.device("bo")
    ada.put("r", {"notes": "None."})
    settle(ada, bo)
    ada.edit("r", [{"op": "add", "path": "/hours", "value": 1}])  # So that her overwrite is the later.
    ada.edit("r", [{"op": "add", "path": "/notes", "value": "Bow ok. Keel bent. Chain ok."}])
    bo.edit("r", [{"op": "add", "path": "/notes", "value": "Keel bent."}])
    ada("sync")
    bo("sync")
    bo.edit("r", [splice(7, delete=11)])
    need(bo.get("r")["notes"] == "Bow ok. Chain ok.", "Bo did not erase in Ada's text")
    ada.edit("r", [{"op": "remove", "path": "/notes"}])
    ada("sync")
    if not CONTROL:
        ada.edit("r", [splice(10, " Rudder ok.")])
    settle(ada, bo)
    is_offered = "Bow ok. Chain ok." in ada("doc", "conflicts", rig.space, "r", "--json").stdout
    verdict(is_offered, f"Bo's version is offered: {is_offered}")
