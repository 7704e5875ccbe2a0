#!/usr/bin/env python3
"""K11. The nodes and the administrator are upgraded from 0.1.0. A tablet that is not is revoked with --erase, and then syncs.
Its reports must be gone. Control: it is upgraded too."""
from known import *

with Rig(cli=released()) as rig:
    rig.admin.put("survey", {"hull": "SECRET"})
    lost = rig.device("lost")
    need("SECRET" in lost.shows("survey"), "the tablet never had the report")
    rig.stop_cluster()
    rig.cli = rig.admin.cli = CLI
    rig.start_cluster()
    if CONTROL:
        lost.cli = CLI
    rig.admin("org", "revoke", "lost", "--erase")
    rig.admin.sync()
    said = [lost.try_sync() for _ in range(2)][-1]
    verdict("SECRET" not in lost.shows("survey"), f"after two syncs it shows {lost.shows('survey').strip()!r}; it says {said.stderr.strip()[-200:]!r}")
