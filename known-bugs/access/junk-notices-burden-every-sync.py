"""K34. A reader sends a shipmate's inbox 5,000 notices of grants that do not exist. The shipmate's syncs must end up to date,
and move under 200 kB.

Control: 5 notices.
"""
from rig import CONTROL, Rig, verdict
from rig.programs import java

with Rig() as rig:
    pest = rig.device("pest", "reader")
    java("JunkNotices.java", pest.home, rig.space, "admin", 5 if CONTROL else 5000)
    pest.try_sync(40)
    results = [rig.admin.sync_result(30) for _ in range(2)]
    moved = [result["bytes_sent"] + result["bytes_received"] for result in results]
    verdict(results[-1]["up_to_date"] and max(moved) < 200_000,
            f"two syncs with no work moved {moved} bytes; up to date: {results[-1]['up_to_date']}")
