"""A tablet attaches a photo under 0.3.0, and is upgraded before it syncs. A chunk of the photo rots, and so does an earlier bundle of another document.
The salvage gives the photo up, so the report that lists it must not be 'saved'.

--control leaves the earlier bundle sound.
"""
import sys; sys.dont_write_bytecode = True
sys.path.insert(0, "known-bugs/gimbal")
from gimballib import *

with Rig(cli=released("a32073fe")) as rig:
    tablet = rig.admin
    tablet.put("hull", {})
    tablet.put("deck", {})
    tablet.sync()
    set_to(tablet, "deck", "/berth", 7)
    bundle = seal(rig, tablet)
    attach(tablet, "hull", "bow", 3 * MB)
    write_file(tablet)
    upgrade(rig, tablet)
    tablet("status")
    rot_a_chunk(tablet)
    CONTROL or rot(tablet, bundle)
    for _ in range(2):
        salvage(tablet)
        print(report(tablet, timeout=25))
    office = rig.enrol("office")
    tablet("space", "add", rig.space, "office", "--role", "writer")
    print(report(tablet, timeout=25), report(office, timeout=25))
    need("bow" in listing(office, "hull"), "the office does not list the photo")
    need(photo(office, "hull", "bow", "--fetch") is None, "the photo is whole")
    states = [status(device, "hull") for device in (tablet, office)]
    verdict("saved" not in states, f"the tablet and the office call the report {states}; it lists: {listing(tablet, 'hull')}")
