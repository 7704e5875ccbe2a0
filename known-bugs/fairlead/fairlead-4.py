"""A tablet has the text of a shipmate's photo, which is whole on the shipmate and not yet sent. A photo of its own rots, and is salvaged and
attached again. Nothing is lost any more, so 'status' must not say so.

--control leaves the tablet's photo sound.
"""
import sys; sys.dont_write_bytecode = True
sys.path.insert(0, "known-bugs/gimbal")
from gimballib import *

with Rig(cli=NEW) as rig:
    mate, tablet = rig.admin, rig.device("tablet")
    tablet.put("hull", {})
    settle(tablet, mate)
    tablet("attachments", "policy", rig.space, "--set", "on_demand")
    stern = attach(mate, "hull", "stern")
    meet(mate, tablet)
    attach(tablet, "hull", "bow")
    write_file(tablet)
    CONTROL or rot_a_chunk(tablet)
    salvage(tablet)
    attach(tablet, "hull", "bow", 1000)
    tablet.sync()
    need(photo(mate, "hull", "stern") == stern, "the shipmate's photo is not whole")
    told = said(tablet("status"))
    verdict("is lost" not in told, told)
