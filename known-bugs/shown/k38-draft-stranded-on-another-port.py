#!/usr/bin/env python3
"""K38. The app is killed, someone types on, and the app comes back on another port, where it is opened in the same
browser. The typing must reach the device. Control: the same port. Needs browser.py and openbugs.py."""
from browser import *

with Rig() as rig, Browser(rig) as page:
    rig.admin.put("survey", survey())
    app = App(rig.admin, "--port", rig.port + 50)
    page.open(app)
    app.stop(signal.SIGKILL)
    page.select_in_notes(10, 10)
    page.keys(" Stern CRACKED.")
    page.wait(".unsent-warning", "This browser keeps them")
    app.start("--offline", "--port", rig.port + (50 if CONTROL else 51))
    page.new_window()
    page.open(app)
    arrived = until(lambda: "CRACKED" in app.notes(), 60 if CONTROL else 15)
    verdict(arrived, f"the app runs and is open, and the device's notes read {app.notes()!r}")
