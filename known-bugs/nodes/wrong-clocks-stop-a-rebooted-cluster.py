"""ledger-9. All nodes lose power and come back within seconds, whole, with clocks that are 25 hours ahead. To the nodes that is
the same as a day switched off. A sync must finish with no operator.

Control: the clocks are 23 hours ahead.
"""
from rig import CONTROL, Rig, verdict
from rig.disks import reboot, wrong_clock

with Rig() as rig:
    ada = rig.device("ada")
    ada.put("survey", {"hull": "sound"})
    ada.sync()
    rig.kill(0, 1, 2)
    reboot(rig, 0, 1, 2)
    rig.start(0, 1, 2, env=wrong_clock("+23h" if CONTROL else "+25h"))
    ada.put("survey", {"hull": "CRACKED"})
    result = ada.sync_result(60)
    verdict(result["up_to_date"], f"with all three nodes back, up to date within 60 s: {result['up_to_date']}")
