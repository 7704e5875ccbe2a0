#!/usr/bin/env python3
"""K38, the rest. The app is killed, someone types on and closes the page, and the browser's storage is cleared.
Once the app is back and open, the typing must reach the device. Control: the storage is not cleared."""
from browser import *

with Rig() as rig, Browser(rig) as page:
    rig.admin.put("survey", survey())
    app = App(rig.admin, "--port", rig.port + 50)
    blank = page.new_window()
    page.open(app)
    app.stop(signal.SIGKILL)
    page.select_in_notes(10, 10)
    page.keys(" Stern CRACKED.")
    page.wait(".unsent-warning", "This browser keeps them")
    page("DELETE", "/window")
    page.go_to(blank)
    if not CONTROL:
        page.cdp("Storage.clearDataForOrigin", origin=f"http://{app.url.netloc}", storageTypes="all")
    app.start("--offline")
    page.open(app)
    arrived = until(lambda: "CRACKED" in app.notes(), 20)
    verdict(arrived, f"the device's notes read {app.notes()!r}, and the page says {page.text('.state')!r}")
