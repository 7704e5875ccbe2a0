"""A plain sheet with an empty column must be imported, though a later cell has the heading of its key.

--control has another word there.
"""
import sys; sys.dont_write_bytecode = True
from chisellib import *

with Ship() as rig:
    rows = "frame,member,mm,remark\n12,Web,11.5,\n13,Shell,9,\n14,%s,8.5,\n" % ("Bracket" if CONTROL else "Frame")
    status, said = sheet(rig, rows, "--key", "frame")
    verdict(status == 0, str(said))
