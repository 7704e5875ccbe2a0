"""'doc attach' of a pipe that has a name, as the shell's <(...) or /dev/stdin gives. The control reads the same bytes as '-'."""
from kit import *

with Rig() as rig:
    rig.admin.put("hull", {})
    text = "x" * 300_000
    done = rig.admin("doc", "attach", rig.space, "hull", "scan", "-" if CONTROL else "/dev/stdin", stdin=text, allow=ANY)
    verdict(attachment(rig.admin, "hull", "scan") == text.encode(), said(done))
