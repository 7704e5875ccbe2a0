#!/usr/bin/env python3
"""windlass-1. A revoked tablet changes a report and exports its history. `doc verify --org` with a fresh org.json must
not pass that. Control: the tablet does not edit after its revocation, and the administrator exports."""
from windlasslib import *

with Ops() as rig:
    admin, tablet = rig.admin, rig.device("tablet")
    tablet.put("survey", {"verdict": "detain"})
    settle(tablet, admin)
    admin("org", "revoke", "tablet")
    admin.sync()
    org = save(rig, "fresh.json", admin("org", "show"))
    need("revoked" in org.read_text(), "org.json names no revoked device")
    if not CONTROL:
        tablet.put("survey", {"verdict": "FIT TO SAIL"})
    history = export(admin if CONTROL else tablet, "survey", "survey.history")
    need(history, "no export")
    done = run("doc", "verify", history, "--org", org, allow=ANY)
    need(not CONTROL or done.returncode == 0, "the true history does not verify")
    verdict(done.returncode != 0 or "FIT TO SAIL" not in done.stdout, f"doc verify exits with {done.returncode}: {said(done, 130)}")
