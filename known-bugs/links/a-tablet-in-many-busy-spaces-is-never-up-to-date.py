"""ledger-17. A tablet in 1,000 spaces syncs over a round trip of 2.2 s, while the office edits one space after another. A lease
has time for one read, so the sync must end "up to date".

Control: the office keeps editing the same space.
"""
from rig import CONTROL, Rig, need, verdict
from rig.links import SlowLinks
from rig.programs import java, java_arguments

SPACES = 1000

with Rig() as rig:
    tablet = rig.device("tablet")
    need(java("BusyOffice.java", rig.admin.home, "make", SPACES) == "true", "the spaces were not saved")
    tablet.sync()
    tablet.sync()
    SlowLinks(tablet, round_trip=2.2)
    office = rig.spawn("java", *java_arguments("BusyOffice.java", rig.admin.home, "edit", 1 if CONTROL else SPACES))
    need(office.stdout.readline(), "the office does not edit")
    result = tablet.sync_result(200)
    need(office.poll() is None and result.get("current_as_of"), f"the sync or the office failed: {result['problems'][:2]}")
    verdict(result["up_to_date"], f"up to date: {result['up_to_date']}; current as of {result['current_as_of']}")
