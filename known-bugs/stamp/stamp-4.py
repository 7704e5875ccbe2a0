#!/usr/bin/env python3
"""stamp-4. On 0.4.0 a ship's admin is made a writer, and a shipmate saves that. Unaware, he writes a report, which is saved. An
approver signs and issues it. After the upgrade it must still show, signed. Control: an admin syncs before the upgrade."""
from stamplib import *

with Rig(cli=old()) as rig:
    admin, lead, rita = rig.admin, rig.device("lead", "admin"), rig.device("rita")
    admin("approver", "add", "aurora", "rita")
    settle(admin, lead, rita)
    admin("space", "add", "aurora", "lead", "--role", "writer")
    admin("file", "write", rig.dir / "work", "--space", "aurora")
    rita("file", "read", rig.dir / "work")
    rita.sync()
    lead.put("survey", {"verdict": "fit"})
    settle(lead, rita)
    sign(rita, "survey")
    settle(rita, lead)
    if CONTROL:
        settle(admin, rita)
    need(review(rita, "survey")["state"] == "signed", "0.4.0 does not call it signed")
    upgrade(rig, admin, lead, rita)
    settle(admin, rita)
    shown = rita("doc", "review", "aurora", "survey", "--json", allow=ANY)
    verdict(shown.returncode == 0 and json.loads(shown.stdout)["state"] == "signed", said(shown))
