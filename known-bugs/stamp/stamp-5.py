#!/usr/bin/env python3
"""stamp-5. 0.4.0 issues a report with a table of nine columns. Its signer later leaves, and is revoked. The customer's file must
verify, or at least be equal to one that is issued again, which is the guide's test for a forgery. Control: eight columns."""
from stamplib import *

with Rig(cli=old()) as rig:
    admin, rita = rig.admin, rig.device("rita", "admin")
    admin.put("survey", {"readings": [{f"c{n}": n for n in range(8 if CONTROL else 9)}]})
    settle(admin, rita)
    sign(rita, "survey")
    settle(rita, admin)
    issued = admin("doc", "issue", "aurora", "survey").stdout
    (rig.dir / "survey.html").write_text(issued)
    upgrade(rig, admin, rita)
    admin("org", "revoke", "rita")
    admin.sync()
    (rig.dir / "fresh.json").write_text(admin("org", "show").stdout)
    check = run("doc", "verify", rig.dir / "survey.html", "--org", rig.dir / "fresh.json", allow=ANY)
    equal = admin("doc", "issue", "aurora", "survey").stdout == issued
    verdict(check.returncode == 0 or equal, f"issued again, it is equal: {equal}; verify: {said(check)}")
