#!/usr/bin/env python3
"""A port storm keeps the gateways' lines long. A metered tablet asks for a photo with `doc attachment --fetch`. It does not wait its turn:
it says that no replica has a good copy. A sync that starts at the same moment waits, and ends. --control has no storm."""
from portrig import *

PortRig.heap = "2g"
with PortRig() as rig:
    tablet, other = rig.device("tablet"), rig.device("other")
    photo = attach(rig, rig.admin, "hull", "crack.jpg", 100_000)
    rig.admin.sync()
    tablet("sync", "--metered")
    if not CONTROL:
        fleet = rig.storm(400, 300_000, 5, 150)
        rig.bytes_per_second = 1_000_000
        time.sleep(4)
    began = time.time()
    waiter = other.start("sync", "--timeout", 140)
    got, said = attachment(rig, tablet, "hull", "crack.jpg", "--fetch")
    took = time.time() - began
    need(waiter.wait() == 0, "the sync beside it failed too")
    print(f"the sync beside it ended after {time.time() - began:.0f} s; links lost:", [log(rig, n).count("is unreachable") for n in range(3)])
    verdict(got == photo, f"after {took:.0f} s the fetch gave {'the photo' if got == photo else said}")
