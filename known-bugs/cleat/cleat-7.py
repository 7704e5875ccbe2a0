"""cleat-7, the rest. One inspector erases a word while another overwrites the text. The history must mark the next edit of that disputed text.

--control types a word instead.
"""
import sys; sys.dont_write_bytecode = True
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "screen"))
from pages import *

with Ship() as rig:
    tablet, office = two_apps(rig)
    splice = lambda at, delete, insert: tablet("POST", tablet.doc("/edits"), {"patch": [
        {"op": "splice", "path": "/t", "at": at, "delete": delete, "insert": insert}]})["change"]
    office.put({"t": "Plate not sound."})
    meet(office, tablet)
    splice(6, 4, "quite " if CONTROL else "")
    office.set("/t", "Keel bent.")
    meet(office, tablet)
    need(tablet.get()["conflicts"], "there is no conflict")
    change = splice(0, 0, "Aft: ")
    history = tablet("GET", tablet.doc("/history?values=1"))
    verdict(change in history["disputed"], f"{history['values'][change]}, disputed: {history['disputed'].get(change)}")
