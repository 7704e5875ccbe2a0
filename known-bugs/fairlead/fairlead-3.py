"""An unsent photo is replaced, and a chunk of it rots. After the salvage an undo brings it back. While the report lists it,
'status' must not say that everything is saved.

--control makes the undo before the salvage.
"""
import sys; sys.dont_write_bytecode = True
sys.path.insert(0, "known-bugs/gimbal")
from gimballib import *

with Rig(cli=NEW) as rig:
    tablet = rig.admin
    tablet.put("hull", {})
    tablet.sync()
    attach(tablet, "hull", "bow", 3 * MB)
    attach(tablet, "hull", "bow", 1000)
    write_file(tablet)
    rot_a_chunk(tablet)
    CONTROL and tablet("doc", "undo", rig.space, "hull")
    salvage(tablet)
    CONTROL or tablet("doc", "undo", rig.space, "hull")
    need(report(tablet)["up_to_date"], "the sync failed")
    salvage(tablet)
    need(photo(tablet, "hull", "bow") is None, "the photo is whole")
    told = said(tablet("status"))
    verdict("Everything" not in told, f"the report is {status(tablet, 'hull')}, and lists {listing(tablet, 'hull')}; {told[:170]}")
