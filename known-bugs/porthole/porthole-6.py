"""porthole-6, the rest. 00 typed as the month of an empty date must not be stored as January.

--control types 03.
"""
import sys; sys.dont_write_bytecode = True
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "screen"))
from pages import *

with Ship() as rig:
    app = App(rig.admin)
    app.put(survey(date=""))
    page = rig.page(app, "Annual survey")
    page.script("document.querySelector(\"[name='/date']\").focus()")
    page.keys("03052027" if CONTROL else "00052027")
    page.click("[name='/notes']")
    page.stored()
    verdict(app.value()["date"] == ("2027-03-05" if CONTROL else ""), f"the date is {app.value()['date']}")
