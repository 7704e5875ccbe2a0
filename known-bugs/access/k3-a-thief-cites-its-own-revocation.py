"""K3, the rest: a revoked administrator of the organization revokes its revoker in a cluster of its own, where its sync records a
removal that cites that. A shipmate who has not heard carries it in. The real administrator must stay in the space.

Control: the thief's removal cites nothing.
"""
from crew import *

with Rig() as rig:
    admin, thief, mate = rig.admin, promoted(rig, "thief"), rig.device("mate")
    thief.sync()
    admin("org", "revoke", "thief")
    admin.sync()
    if CONTROL:
        thief("space", "remove", rig.space, "admin", "--offline")
    else:
        own = rig.dir / "own"
        try:
            run("cluster", "up", "--dir", own, "--nodes", 3, "--org", rig.dir / "org.json", "--base-port", free_ports())
            thief("org", "connect", own / "cluster.json")
            thief.try_sync(60)
            thief("org", "revoke", "admin", "--offline")
            thief.try_sync(60)
        finally:
            run("cluster", "down", "--dir", own, allow=ANY)
    hand(thief, mate, "--space", rig.space, allow=ANY)
    for d in mate, admin, mate, admin:
        d.try_sync(30)
    wrote = admin("doc", "put", rig.space, "report", stdin="{}", allow=ANY)
    verdict(wrote.returncode == 0, f"the real administrator's edit: {said(wrote) or 'accepted'}")
