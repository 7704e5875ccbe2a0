"""K15. One node of three dies, and another reboots with its disk whole before the first is fenced. A sync must go on with those
two, and no operator.

Control: only its process restarts.
"""
from rig import CONTROL, Rig, verdict
from rig.disks import reboot

with Rig() as rig:
    ada = rig.device("ada")
    rig.kill(1, 2)
    if not CONTROL:
        reboot(rig, 1)
    rig.start(1)
    ada.put("survey", {"hull": "CRACKED"})
    result = ada.sync_result(40)
    verdict(result["up_to_date"], f"with two nodes running, up to date: {result['up_to_date']}")
