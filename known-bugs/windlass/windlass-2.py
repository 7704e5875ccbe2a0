#!/usr/bin/env python3
"""windlass-2. At sea a chief makes a mate an admin, and the mate signs. The office had removed the chief, and admits the
mate's work. It issues the report, and later revokes the chief's tablet. The report must still verify. Control: no removal."""
from windlasslib import *

with Ops() as rig:
    admin, chief, mate = rig.admin, rig.device("chief", "admin"), rig.device("mate")
    chief.sync()
    if not CONTROL:
        admin("space", "remove", "aurora", "chief")
        admin.sync()
    chief("space", "add", "aurora", "mate", "--role", "admin")
    chief("file", "write", rig.dir / "stick")
    mate("file", "read", rig.dir / "stick")
    mate.put("survey", {"verdict": "fit"})
    sign(mate, "survey")
    settle(mate, admin)
    if not CONTROL:
        admin("space", "admit", "aurora", "--all")
        admin.sync()
    report = save(rig, "survey.html", admin("doc", "issue", "aurora", "survey"))
    run("doc", "verify", report, "--org", save(rig, "first.json", admin("org", "show")))
    admin("org", "revoke", "chief")
    admin.sync()
    need(admin("doc", "issue", "aurora", "survey").stdout == report.read_text(), "the firm no longer issues it")
    done = run("doc", "verify", report, "--org", save(rig, "fresh.json", admin("org", "show")), allow=ANY)
    verdict(done.returncode == 0, f"the firm shows it as {review(admin, 'survey')['state']}; doc verify exits with {done.returncode}: {said(done)}")
