"""K10: an admin that has been removed must not be able to put a member out, even once.

Control: it syncs without removing anyone.
"""
from crew import *

with Rig() as rig:
    former, victim = rig.device("former", "admin"), rig.device("victim")
    former.sync()
    rig.admin("space", "remove", rig.space, "former")
    rig.admin.sync()
    if not CONTROL:
        former("space", "remove", rig.space, "victim", "--offline")
    for d in former, rig.admin, victim:
        d.try_sync(30)
    wrote = victim("doc", "put", rig.space, "report", stdin="{}", allow=ANY)
    verdict(wrote.returncode == 0, f"the member's edit: {said(wrote) or 'accepted'}")
