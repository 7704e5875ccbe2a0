#!/usr/bin/env python3
"""ledger-24. The nodes are upgraded from 0.3.0. An administrator without the recovery key revokes a tablet that is not,
with --erase --force. The tablet must keep its unsent work. Control: it is upgraded too."""
from ledger import *

with Rig(cli=released("a32073fe")) as rig:
    ada = rig.device("ada")
    ada.put("survey", {"hull": "CRACKED"})
    rig.stop_cluster()
    rig.cli = CLI
    rig.start_cluster()
    if CONTROL:
        ada.cli = CLI
    rig.admin("org", "revoke", "ada", "--erase", "--force")
    rig.admin.sync()
    words = " ".join(said(ada.try_sync(30)) for _ in range(2))
    need("revoked" in words, f"the tablet did not hear of its revocation: {words}")
    verdict("CRACKED" in ada.shows("survey"), f"the tablet shows {ada.shows('survey').strip()!r}; it said {words[:300]!r}")
