#!/usr/bin/env python3
"""app-4. Two people correct one figure apart, and one of them is still typing when they meet. A figure that nobody wrote
may show only beside a conflict. Control: she has finished typing before they meet. Needs browser.py and openbugs.py."""
from browser import *

with Rig() as rig, Browser(rig) as page:
    ada, bo = two_apps(rig, notes="Thickness 25 mm.")
    page.open(ada)
    bo.edit(splice(10, "9", delete=2))
    page.select_in_notes(10, 12)
    page.keys("14" if CONTROL else "1")
    page.stored()
    meet(bo, ada)
    page.wait(".to-decide")
    if not CONTROL:
        page.keys("4")
        page.stored()
    meet(ada, bo)
    seen = bo.get()
    notes = seen["value"]["notes"]
    verdict(bool(seen["conflicts"]) or notes in ("Thickness 14 mm.", "Thickness 9 mm."),
            f"one wrote 14 and one 9; the notes read {notes!r}, with {len(seen['conflicts'])} conflicts")
