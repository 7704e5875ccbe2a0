#!/usr/bin/env python3
"""A file is written after an access-only sync, and no courier has run. The control leaves that sync out."""
import sys
sys.dont_write_bytecode = True
from gangwaylib import *

w = World(jvm := Jvm())
anna, ben = w.crew(jvm, "anna", "ben")
survey(anna).put('{"hull": "cracked"}').go()
survey(anna).attach("crack.jpg", [300000, 1]).go()
if not CONTROL:
    anna.sync(-60000).go()
wrote = anna.files().write(stick := w.file()).go()
read = ben.files().read(stick).go()
need(documents(ben), "the file lacks the text too")
photo, = survey(ben).attachmentInfo().go()
verdict(photo["downloaded"], f"written: {wrote}; read: {read}; on Ben the photo is {photo['status']}")
