"""device-4. At sea, a courier's receipts save a tablet's report under 0.2.0. All are upgraded, and the tablet sends two more
couriers. The report is on all three nodes, so it must stay saved, and fresh receipts must be taken.

Control: this release runs from the start.
"""
from rig import ANY, CONTROL, Rig, need, said, set_to, verdict
from rig.releases import released, upgrade

with Rig() if CONTROL else Rig(cli=released("0.2.0")) as rig:
    tablet = rig.device("tablet")
    tablet.put("hull", {"notes": "crack"})
    tablet("file", "read", tablet.send_courier())
    need(tablet.status_of("hull") == "saved", "the first courier did not save it")
    if not CONTROL:
        upgrade(rig, tablet)
    tablet.edit("hull", set_to("/verdict", "DETAIN"))
    for _ in range(2):
        read = tablet("file", "read", tablet.send_courier(), allow=ANY)
    status = tablet.status_of("hull")
    verdict(status == "saved" and read.returncode == 0, f"the report is {status}; the last receipts: {said(read)}")
