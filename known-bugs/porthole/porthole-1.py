"""While a date is half typed, a shipmate changes the verdict and signs. Then the app stops, and the field is left.
"Signed off" must not stand without a warning over the old verdict, on the screen or on paper.

--control leaves the app running.
"""
import sys; sys.dont_write_bytecode = True
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "screen"))
from pages import *

with Ship() as rig:
    tablet, office = two_apps(rig)
    office.begin({"date": DATE, "notes": TEXT}, date="2027-01-05", notes="Fit to sail.")
    meet(office, tablet)
    page = rig.page(tablet, "Annual survey")
    page.script("document.querySelector(\"[name='/date']\").focus()")
    page.keys("0")
    office.set("/notes", "Detain the ship.")
    office("POST", office.doc("/sign-offs"), {"seen": office.get()["heads"]})
    meet(office, tablet)
    page.wait(".sign-off", "may not be what was signed")
    CONTROL or tablet.kill()
    page.click(".sign-off h2")
    time.sleep(8)
    notice, notes, paper = page.text(".sign-off"), page.field("/notes"), " ".join(page.on_paper().split())
    print("the page:", page.everything(), "\non paper:", paper)
    verdict(notes == "Detain the ship." or "Signed off" not in notice or "may not be" in notice, f"{notice!r} stands over {notes!r}")
