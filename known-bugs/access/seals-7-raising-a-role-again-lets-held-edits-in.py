"""An edit made under the old role after a demotion is held. Giving the role back before the demotion is closed lets it in, unsaid and with no `space admit`.

Control: the administrator syncs before giving the role back.
"""
from crew import *

with Rig() as rig:
    admin, bob, mate = rig.admin, rig.device("bob"), rig.device("mate")
    bob.put("report", {"hull": "cracked"})
    settle(bob, admin)
    admin("space", "add", rig.space, "bob", "--role", "reader")
    courier(admin)
    bob.put("report", {"hull": "late"})
    bob.sync()
    mate.sync()
    need("cracked" in mate.shows("report"), "the late edit is not held")
    if CONTROL:
        admin.sync()
    print(said(admin("space", "add", rig.space, "bob", "--role", "writer")))
    print(said(admin.sync()))
    mate.sync()
    shown = look(mate, "report")
    verdict("cracked" in shown, f"the report, with nothing admitted: {shown}")
