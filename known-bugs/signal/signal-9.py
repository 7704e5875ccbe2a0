"""In a space that is behind, /deleted, /held and /count give short answers with no warning, though /query warns.

Control: the space stays followed.
"""
from signallib import *

with Rig() as rig:
    device = rig.device("hq", "reader")
    rig.admin.put("tank", {"mm": 10})
    settle(rig.admin, device)
    if not CONTROL:
        device("space", "unfollow", rig.space)
    rig.admin("doc", "delete", rig.space, "tank")
    rig.admin.sync()
    hq = App(device)
    hq.sync()
    deleted, count = hq("POST", hq.space + "/deleted"), hq("POST", hq.space + "/count", {"by": "$status"})
    verdict((deleted["total"] == 1 or deleted["warnings"]) and (not count["groups"] or count.get("warnings")),
            f"/deleted gives {deleted}, /count {count}; /query warns {hq('POST', hq.space + '/query')['warnings']}")
