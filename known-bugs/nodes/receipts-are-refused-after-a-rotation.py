"""K53. A courier gets receipts for a tablet's work, and two nodes' keys are then rotated. The receipts must still check out on
a tablet that has the present cluster.json.

Control: no rotation.
"""
from rig import ANY, CONTROL, Rig, said, verdict

with Rig() as rig:
    tablet = rig.admin
    tablet.sync()
    tablet.put("survey", {"hull": "CRACKED"})
    receipts = tablet.send_courier()
    if not CONTROL:
        rig.operate("rotate", "--node", "0,1")
    tablet("org", "connect", rig.map)
    read = tablet("file", "read", receipts, allow=ANY)
    unacked = tablet.ask("status")["unacked_changes"]
    verdict(unacked == 0, f"{unacked} changes are unacked; reading the receipts said: {said(read)}")
