#!/usr/bin/env python3
"""K9. A stolen administrator's tablet is revoked, and then revokes a member. The host stores that entry as if it had come
in time. An administrator who knew of the theft must keep the member. Control: the host stores it as late.
Needs Hostile.java and openbugs.py."""
from openbugs import *

with Rig() as rig:
    rig.enrol("ada")
    rig.admin("space", "add", rig.space, "ada", "--role", "writer")
    thief = rig.enrol("stolen")
    rig.admin("org", "promote", "stolen")
    settle(rig.admin, thief)
    rig.admin("org", "revoke", "stolen")
    rig.admin.sync()
    thief("org", "revoke", "ada", "--offline")
    rig.stop_cluster()
    planted = program("Hostile.java", thief.home, "plant", 1 if CONTROL else 0, *(rig.node(n) / "data" for n in range(3)))
    need(planted != "0", "the thief has no revocation to hand over")
    run("cluster", "up", "--dir", rig.cluster)
    rig.admin.try_sync(60)
    rig.admin.try_sync(60)
    members = " ".join(rig.admin("space", "members", rig.space).stdout.split())
    verdict("ada" in members, f"the administrator lists these members: {members}")
