"""Work that a member had from the cluster is hidden by a reader's Witness after `sync --access-only`, although the replicas have dated it as in time.

Control: the reader is brought nothing at sea, and so records no Witness.
"""
from crew import *

with Rig() as rig:
    anna, guest, mate = rig.device("anna"), rig.device("guest", "reader"), rig.device("mate")
    office = outsider(rig)
    anna.put("report", {"hull": "cracked"})
    settle(anna, mate)
    anna.put("later", {"n": 2})
    anna.sync()
    office("org", "revoke", "anna")
    office.sync()
    guest("sync", "--access-only")
    if not CONTROL:
        hand(mate, guest, "--space", rig.space, allow=ANY)
    print("guest:", said(guest.sync()))
    need("cracked" in guest.shows("report") and "cracked" in mate.shows("report"), "the report does not show")
    print("mate:", said(mate("sync", "--access-only")))
    shown = look(mate, "report")
    print(said(mate.sync()), look(mate, "report"))
    verdict("cracked" in shown, f"the saved report, after the short sync: {shown}")
