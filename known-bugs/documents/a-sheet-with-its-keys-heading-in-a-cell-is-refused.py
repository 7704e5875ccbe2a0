"""chisel-9. A plain sheet whose first row has the key's heading in a cell must be imported, as 0.4.0 did.

Control: it has no such cell.
"""
from rig import ANY, CONTROL, Rig, said, verdict

with Rig() as rig:
    sheet = rig.file(f"Vessel,Kind\nAurora,{'Ship' if CONTROL else 'Vessel'}\nBoreas,Barge\n")
    done = rig.admin("csv", "import", rig.space, sheet, "--key", "Vessel", allow=ANY)
    verdict(done.returncode == 0, said(done))
