"""K3: if two revoked admins' late removals have put their revoker out, its sync overrules them.

Control: only one of the two stolen tablets removes the administrator.
"""
from crew import *

with Rig() as rig:
    admin = rig.admin
    thieves = [rig.device(name, "admin") for name in ("first", "second")]
    mate = rig.device("mate")
    for thief in thieves:
        thief.sync()
        admin("org", "revoke", thief.name, "--offline")
    courier(admin)
    for thief in thieves[:1] if CONTROL else thieves:
        thief("space", "remove", rig.space, "admin", "--offline")
        hand(thief, mate)
    mate.sync()
    for _ in range(3):
        print(said(admin.try_sync(30)))
    wrote = admin("doc", "put", rig.space, "report", stdin="{}", allow=ANY)
    mate.sync()
    verdict(wrote.returncode == 0, f"the administrator's edit: {said(wrote) or 'accepted'}; members: {roles(mate)}")
