"""Plain sheets that 0.4.0 imported must still be imported.

--control has no cell like the key's heading, and none like an exponent.
"""
import sys; sys.dont_write_bytecode = True
from chisellib import *

with Ship() as rig:
    publish(rig, {"ref": TEXT, "part": TEXT})
    said = [sheet(rig, "Vessel,Kind\nAurora,%s\nBoreas,Barge\n" % ("Ship" if CONTROL else "Vessel"), "--key", "Vessel"),
            sheet(rig, 'frame,note\n12,"Cracked; %s; see photo"\n' % ("weld" if CONTROL else "frame"), "--key", "frame"),
            sheet(rig, "ref,part\nA,%s\n" % ("6F12" if CONTROL else "6E12"), "--key", "ref", "--form", "log")]
    verdict(all(status == 0 for status, _ in said), str(said))
