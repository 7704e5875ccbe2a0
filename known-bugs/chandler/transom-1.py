"""Node 0 of three is upgraded from 0.4.0. Node 2 then dies, and is fenced. Neither of the other two has stopped.

The two must still be able to change the map, and one of them must be able to reboot beside the fence, with no vouch.
It takes the voter on 0.4.0 to lead when the voters become two, so node 2 dies up to six times.
In the control node 0 is not upgraded. With --both, nodes 0 and 1 are.
"""
import sys; sys.dont_write_bytecode = True
from chandlerlib import *


def shows(rig, seconds, *words):
    deadline = time.time() + seconds
    while time.time() < deadline:
        status = rig.op("status", allow=ANY).stdout
        if all(word in status for word in words):
            return True
        time.sleep(2)
    return False


with Ops(cli=old()) as rig:
    ana = rig.device("ana")
    rig.cli = old() if CONTROL else CLI
    for n in [] if CONTROL else [0, 1] if "--both" in sys.argv else [0]:
        rig.op("may-stop", "--node", n)
        rig.op("stop", "--node", n)
        rig.start(n)
        need(shows(rig, 90, "ready: 3 of 3", "three voting replicas"), f"node {n} did not come back")
    for attempt in range(2 if CONTROL else 6):
        if attempt:
            run("cluster", "start", "--dir", rig.cluster, "--node", 2, cli=old())
            need(shows(rig, 120, "ready: 3 of 3", "three voting replicas"), "node 2 did not come back")
        time.sleep(5)
        rig.kill(2)
        need(shows(rig, 120, "fenced", " of 2"), "node 2 was not fenced")
        voters_return = shows(rig, 30, "ready: 2 of 2")
        print(f"death {attempt + 1}: the voters are ready: {voters_return}", flush=True)
        if not voters_return:
            break
    rig.op("stop", "--node", 0)
    reboot(rig, 0)
    rig.start(0)
    ana.put("report", {"hull": "sound"})
    saved = ana.try_sync(40).returncode == 0
    if not saved:
        rig.op("vouch", "--timeout", 120)
        ana.sync()
    verdict(voters_return and saved, f"the two voters were ready: {voters_return}; a sync after node 0's reboot worked: {saved}")
