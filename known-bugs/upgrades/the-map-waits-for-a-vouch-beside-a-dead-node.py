"""upgrade-3. A cluster of three on 0.4.0 has a dead node, which is fenced. The other two are stopped together, and upgraded.
The map must still be able to change with no vouch.

Control: they first go to 0.5.0, one at a time.
"""
from rig import CONTROL, Rig, need, said, until, verdict
from rig.releases import released, upgrade

with Rig(cli=released("0.4.0")) as rig:
    def voters_are_ready():
        status = rig.operate("status").stdout
        return "fenced" in status and "ready: 2 of 2" in status

    rig.kill(2)
    need(until(voters_are_ready, 150, 2), "node 2 was not fenced")
    if CONTROL:
        rig.cli = released("0.5.0")
        for n in 0, 1:
            rig.operate("stop", "--node", n)
            rig.start(n)
            need(until(voters_are_ready, 75, 2), f"node {n} does not vote on 0.5.0")
    upgrade(rig, nodes=(0, 1))
    held, status = until(voters_are_ready, 75, 2), said(rig.operate("status"))
    if not held:
        need("cluster vouch" in status, "the status names no remedy")
        rig.operate("vouch", "--timeout", 120)
        need(until(voters_are_ready, 75, 2), "the vouch did not help")
    verdict(held, status[-500:])
