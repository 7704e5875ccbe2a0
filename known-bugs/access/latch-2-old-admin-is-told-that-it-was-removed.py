"""An admin on 0.2.0 is made a reader and an admin again, at sea. Another admin brings that to port. The first must go on saving its work.

Control: the admin who gave the role back syncs too.
"""
from crew import *

with Rig(cli=released("f9c3d0b0")) as rig:
    admin = rig.admin
    bob, second = crew(rig, bob="admin", second="admin")
    rig.stop_cluster()
    rig.cli = admin.cli = second.cli = CLI
    rig.start_cluster()
    admin("space", "add", rig.space, "bob", "--role", "reader")
    admin("space", "add", rig.space, "bob", "--role", "admin")
    hand(admin, second)
    second.sync(), second.sync()
    if CONTROL:
        admin.sync(), admin.sync()
    need(roles(second)["bob"] == "admin", "bob is no admin")
    synced = said(bob.try_sync())
    wrote = bob("doc", "put", rig.space, "report", stdin='{"hull": "cracked"}', allow=ANY)
    verdict(wrote.returncode == 0, f"the tablet of 0.2.0 syncs: {synced}; it writes: exit {wrote.returncode} {said(wrote)}")
