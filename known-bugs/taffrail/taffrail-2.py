"""With 15 January stored, the day is typed as 1, erased, left as 0 and then corrected to 7. The date that shows must be stored.

--control types 2 for the 1.
"""
import sys; sys.dont_write_bytecode = True
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "screen"))
from pages import *

LEFT, RIGHT, BACKSPACE = "\ue012", "\ue014", "\ue003"
with Ship() as rig:
    app = App(rig.admin)
    app.put(survey(date="2027-01-15"))
    page = rig.page(app, "Annual survey")
    page.script("document.querySelector(\"[name='/date']\").focus()")
    page.keys(RIGHT + ("2" if CONTROL else "1") + BACKSPACE + "0" + TAB + LEFT + "7")
    need(page.field("/date") == "2027-01-07", "the field shows " + page.field("/date"))
    page.click("[name='/notes']")
    page.stored()
    verdict(app.value()["date"] == "2027-01-07", f"2027-01-07 showed, and {app.value()['date']} is stored")
