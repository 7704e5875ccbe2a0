"""ledger-25. Of three nodes, 0 and 1 ack an edit while 2 is down. Node 1 dies, node 0 reboots on a snapshot of its whole disk from
after 2 went down, and the operator vouches for it. A reader must not be "up to date" without the edit.

Control: node 0 keeps its disk.
"""
from rig import ANY, CONTROL, Rig, verdict
from rig.disks import reboot, snapshot

with Rig() as rig:
    ada, bo = rig.crew(ada="writer", bo="writer")
    rig.kill(2, 0)
    roll_back = snapshot(rig.node(0))
    rig.start(0)
    ada.put("survey", {"hull": "CRACKED"})
    ada.sync()
    rig.kill(0, 1)
    reboot(rig, 0, 2)
    if not CONTROL:
        roll_back()
    rig.start(0, 2)
    rig.operate("vouch", allow=ANY)
    result, has = bo.sync_result(30), "CRACKED" in bo.shows("survey")
    verdict(has or not result["up_to_date"], f"up to date: {result['up_to_date']}; has the acked edit: {has}")
