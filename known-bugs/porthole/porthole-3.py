"""A new item 15.1.20 must be imported beside a stored 15.20. No spreadsheet makes one of the other: there is no month 15.

--control adds items with a 2 in place of the 1.
"""
import sys; sys.dont_write_bytecode = True
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "screen"))
from pages import *

with Ship() as rig:
    app, n = App(rig.admin), 2 if CONTROL else 1
    app.put({"t": [{"k": key, "v": "sound"} for key in ("15.20", "45-60", "2024.35")]})
    answer = app("POST", app.doc("/csv?table=/t&key=k"), f"k,v\n15.{n}.20,worn\n45-{n}-60,worn\n2024.35.{n},worn\n".encode())
    verdict(answer["added"] == 3, f"{answer['added']} of 3 were added: {answer['problems']}")
