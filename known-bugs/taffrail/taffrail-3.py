"""A day is left as 0. Then the 2nd is picked from the calendar, and then the 1st. The picked date must be stored.

--control picks the 3rd last.
"""
import sys; sys.dont_write_bytecode = True
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "screen"))
from pages import *

LEFT, RIGHT = "\ue012", "\ue014"
with Ship() as rig:
    app, date = App(rig.admin), "2027-03-03" if CONTROL else "2027-03-01"
    app.put(survey(date="2027-03-15"))
    page = rig.page(app, "Annual survey")
    page.script("document.querySelector(\"[name='/date']\").focus()")
    page.keys(RIGHT + "0" + TAB + LEFT)
    for keys in " ", RIGHT + ENTER, " ", (RIGHT if CONTROL else LEFT) + ENTER:
        page.keys(keys)
        time.sleep(1)
    need(page.field("/date") == date, "the field shows " + page.field("/date"))
    page.click("[name='/notes']")
    page.stored()
    verdict(app.value()["date"] == date, f"{date} was picked, and {app.value()['date']} is stored")
