"""One inspector adds a word while another removes the text, which leaves that word alone. The history must mark this remnant, which nobody wrote.

--control overwrites the text instead.
"""
import sys; sys.dont_write_bytecode = True
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "screen"))
from pages import *

with Ship() as rig:
    tablet, office = two_apps(rig)
    edit = lambda app, **op: app("POST", app.doc("/edits"), {"patch": [{"path": "/t", **op}]})["change"]
    office.put({"t": "Bow sound."})
    meet(office, tablet)
    edit(tablet, op="splice", at=4, delete=0, insert="not ")
    office.set("/t", "Keel bent.") if CONTROL else edit(office, op="remove")
    meet(office, tablet)
    need(tablet.get()["conflicts"], "there is no conflict")
    change = edit(tablet, op="splice", at=0, delete=0, insert="Aft: ")
    history = tablet("GET", tablet.doc("/history?values=1"))
    marks = history.get("disputed", {}).get(change)
    verdict(marks, f"{history['values'][change]}, disputed: {marks}")
