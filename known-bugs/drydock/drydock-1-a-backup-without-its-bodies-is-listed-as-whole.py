#!/usr/bin/env python3
"""A backup loses the files in segments/, which hold every body. `backup list` must not show it as whole.

--control deletes nothing.
"""
from drydocklib import *

with Ops() as rig:
    rig.admin.put("survey", {"title": "Hull"})
    rig.attach(rig.admin, rig.space, "survey", "p.jpg", 3_000_000)
    rig.admin.sync()
    rig.back_up(0)
    for file in [] if CONTROL else (rig.backups(0) / "segments").iterdir():
        file.unlink()
    listed = run("backup", "list", "--from", rig.backups(0), allow=ANY)
    restored = run("backup", "restore", "--dir", rig.dir / "scratch", "--from", rig.backups(0), allow=ANY)
    warned = listed.returncode or re.search("damaged|incomplete|warning", said(listed), re.I)
    verdict(warned or restored.returncode == 0, f"list: exit {listed.returncode}, {said(listed)}; restore: exit {restored.returncode}, {said(restored)}")
