"""keel-2. While a tablet is at sea, the operator rotates the nodes' keys. All nodes serve, at their old addresses.
A courier has the cluster.json from before. It must learn the current map and deliver (COU4), as a tablet with that map does.

Control: no rotation.
"""
from rig import ANY, CONTROL, Rig, need, said, verdict
from rig.programs import run

with Rig() as rig:
    tablet, old_map = rig.device("tablet"), rig.file(rig.map.read_text())
    tablet.put("survey", {"hull": "CRACKED"})
    file, receipts = tablet.write_file(), rig.new_path()
    if not CONTROL:
        rig.operate("rotate", "--node", "0,1,2")
        rig.operate("wait")
    courier = run("file", "deliver", file, "--cluster", old_map, "--receipts", receipts, allow=ANY)
    tablet("file", "read", receipts, allow=ANY)
    status = tablet.status_of("survey")
    need(tablet.sync_result(60)["up_to_date"], "the tablet, which has the same old map, cannot sync either")
    verdict(status == "saved", f"the report is {status}; the courier exits with {courier.returncode}: {said(courier)}")
