"""access-22, the rest: a sync file that 0.2.0 wrote is copied without its revocations. A shipmate must refuse it, or hear of them.

Control: it is a true copy.
"""
from crew import *

with Rig(cli=released("f9c3d0b0")) as rig:
    admin = rig.admin
    _, mate = crew(rig, stolen="writer", mate="writer")
    admin("org", "revoke", "stolen", "--offline")
    admin.put("report", {"hull": "sound"})
    copied = java(HERE / "CutFile.java", write_file(admin), rig.dir / "copy", not CONTROL)
    need(copied.returncode == 0, copied.stderr[-300:])
    mate.cli = CLI
    read = mate("file", "read", rig.dir / "copy", allow=ANY)
    heard = "stolen" not in roles(mate)
    verdict(heard or read.returncode != 0, f"exit {read.returncode}: {said(read)} Members: {roles(mate)}")
