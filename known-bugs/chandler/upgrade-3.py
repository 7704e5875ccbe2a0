"""A cluster of three on 0.4.0 has a dead node, which is fenced. The other two are stopped together, and upgraded.

The map must still be able to change with no vouch. In the control they are upgraded one at a time.
"""
from chandlerlib import *


def voters_return(rig):
    for _ in range(30):
        time.sleep(2)
        status = rig.op("status").stdout
        if "fenced" in status and "ready: 2 of 2" in status:
            return True
    return False


with Ops(cli=old()) as rig:
    rig.kill(2)
    need(voters_return(rig) or voters_return(rig), "node 2 was not fenced")
    rig.cli = CLI
    for nodes in [(0,), (1,)] if CONTROL else [(0, 1)]:
        for n in nodes:
            rig.op("stop", "--node", n)
        rig.start(*nodes)
        held = voters_return(rig)
    status = rig.op("status")
    if not held:
        need("cluster vouch" in status.stdout, "the status names no remedy")
        rig.op("vouch", "--timeout", 120)
        need(voters_return(rig), "the vouch did not help")
    verdict(held, said(status))
