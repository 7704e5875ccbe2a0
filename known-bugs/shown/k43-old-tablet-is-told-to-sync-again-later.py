#!/usr/bin/env python3
"""K43. A 0.1.0 tablet is in a space that it can no longer read. Its sync must say to upgrade, and not to try again later,
which never helps. Control: the tablet has the present version. Needs openbugs.py."""
from openbugs import *

old = released()
with Rig() as rig:
    rig.admin.put("survey", {"hull": "CRACKED"})
    rig.cli = CLI if CONTROL else old
    tablet = rig.enrol("tablet")
    rig.cli = CLI
    rig.admin("space", "add", rig.space, "tablet", "--role", "writer")
    rig.admin.sync()
    done = tablet.try_sync(60 if CONTROL else 15)
    said = " ".join((done.stdout + done.stderr).split())
    verdict(done.returncode == 0 or ("upgrade" in said and "again later" not in said), f"the sync exits with {done.returncode}: {said}")
