"""porthole-2, the rest. Text that a spreadsheet took for a time, and wrote back in its own way, must not replace what is stored.

--control gives the cells as they were exported.
"""
import sys; sys.dont_write_bytecode = True
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "screen"))
from pages import *

PAIRS = [("23:59:59.7", "00:00:00")]
with Ship() as rig:
    app = App(rig.admin)
    app.put({"t": [{"k": f"r{i}", "v": stored} for i, (stored, _) in enumerate(PAIRS)]})
    sheet = "k,v\n" + "".join(f"r{i},{stored if CONTROL else cell}\n" for i, (stored, cell) in enumerate(PAIRS))
    app("POST", app.doc("/csv?table=/t&key=k"), sheet.encode())
    changed = [(stored, row["v"]) for (stored, _), row in zip(PAIRS, app.value()["t"]) if row["v"] != stored]
    verdict(not changed, f"replaced: {changed}")
