"""K3. A revoked administrator of the organization revokes its revoker in a cluster of its own, where its sync records a
removal that cites that. A shipmate who has not heard carries it in. The real administrator must stay in the space.

Control: the thief's removal cites nothing.
"""
from rig import ANY, CONTROL, Rig, hand, said, verdict
from rig.programs import free_ports

with Rig() as rig:
    admin, thief, mate = rig.admin, rig.deputy("thief"), rig.device("mate")
    thief.sync()
    admin("org", "revoke", "thief")
    admin.sync()
    if CONTROL:
        thief("space", "remove", rig.space, "admin", "--offline")
    else:
        own = rig.dir / "own"
        rig.start_cluster_in(own, "--nodes", 3, "--org", rig.org, "--base-port", free_ports())
        thief("org", "connect", own / "cluster.json")
        thief.try_sync(60)
        thief("org", "revoke", "admin", "--offline")
        thief.try_sync(60)
        rig.operate("down", folder=own)
    hand(thief, mate, "--space", rig.space, allow=ANY)
    for device in mate, admin, mate, admin:
        device.try_sync(30)
    wrote = admin.put("report", {}, allow=ANY)
    verdict(wrote.returncode == 0, f"the real administrator's edit: {said(wrote) or 'accepted'}")
