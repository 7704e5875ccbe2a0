"""The feed does not list a report that was held and then admitted, so a reader keeps the value that it read meanwhile.

The reader does what the guide says: it takes a page, reads each document of it, and stores the token.
Control: one query runs between the hold and the admission.
"""
from signallib import *

with Rig() as rig:
    t1, hq = rig.device("t1"), App(rig.device("hq", "reader"))
    rig.admin.put("tank", {"mm": 10})
    settle(rig.admin, t1)
    t1.put("tank", {"mm": 4})
    t1.sync()
    hq.sync()
    page, token, _ = hq.feed()
    need([d["name"] for d in page] == ["tank"], page)

    rig.admin("space", "remove", rig.space, "t1", "--offline")
    rig.admin.sync()
    hq.sync()
    copy = hq.get("tank")  # The reader gets to this document of its page.
    need(copy["status"] == "held", copy)
    if CONTROL:
        hq("POST", hq.space + "/query")
    rig.admin("space", "admit", rig.space, "--all")
    rig.admin.sync()
    hq.sync()

    page, token, restarted = hq.feed(token)
    if page or restarted:
        copy = hq.get("tank")
    now = hq.get("tank")
    verdict(copy["value"] == now["value"], f"the feed lists {page}; the reader has {copy['value']} ({copy['status']}), "
            f"the device {now['value']} ({now['status']})")
