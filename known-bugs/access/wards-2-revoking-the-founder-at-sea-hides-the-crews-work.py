"""A crew syncs only by files and couriers. The founder's tablet is lost, and the deputy revokes it at sea. The saved work of writers in good standing must stay.

Control: the founder makes no last edit.
"""
from crew import *

with Rig() as rig:
    founder = rig.admin
    deputy = promoted(rig, "deputy")
    mate, carl = rig.enrol("mate"), rig.enrol("carl")
    for name in ("mate", "carl"):
        founder("space", "add", rig.space, name, "--role", "writer")
    for device in (mate, carl, deputy):
        hand(founder, device, "--space", rig.space)
    founder.sync()
    carl.put("report", {"hull": "cracked"})
    courier(carl)
    hand(carl, mate), hand(carl, deputy)
    need("cracked" in mate.shows("report"), "the mate lacks the report")
    if not CONTROL:
        founder.put("log", {"wind": 5})
        hand(founder, deputy)
    deputy("org", "revoke", "admin", "--offline")
    for giver, taker in ((deputy, mate), (mate, deputy), (deputy, mate)):
        hand(giver, taker, allow=ANY)
    for device in (deputy, mate):
        print(device.name, "shows:", look(device, "report"))
    shown = {d.name: "cracked" in d.shows("report") for d in (deputy, mate)}
    hand(mate, carl, allow=ANY), hand(carl, mate, allow=ANY)
    print("once the mate has met carl:", look(mate, "report"))
    verdict(all(shown.values()), f"who shows carl's saved report: {shown}")
