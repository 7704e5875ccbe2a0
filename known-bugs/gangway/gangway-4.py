#!/usr/bin/env python3
"""Ben, on 0.3.0, hands his work to the upgraded Anna, whose file a courier delivers. In the control the file is Ben's own."""
import sys
sys.dont_write_bytecode = True
from gangwaylib import *

old, new = Jvm(3), Jvm()
w = World(old)
anna, ben = w.crew(old, "anna", "ben")
anna.close().go()
anna = new.open(w.dir / "anna", True)
survey(ben).put('{"hull": "cracked"}').go()
w.meet(ben, anna)
(ben if CONTROL else anna).files().write(stick := w.file()).go()
delivered = new["Courier"].deliver(stick, w.map, receipts := w.file(), 60000).go()
need(delivered["changes"] == 1 and not delivered["problems"], str(delivered))
try:
    said = ben.files().read(receipts).go()
except Failed as e:
    said = e
verdict(survey(ben).status().go() == "SAVED" or "upgrade" in str(said).lower(), f"Ben reads the receipts: {said}")
