#!/usr/bin/env python3
"""A tab stays open while the app runs on another port for a while. There the app is killed, someone types on and closes
that tab. The app comes back on its first port, and is restarted once more.
The first tab must get the typing, or say that edits may be missing.
Control: a new tab is opened."""
from bridge import *

with Rig() as rig, Browser(rig) as page:
    rig.admin.put("survey", survey())
    app = App(rig.device("ada"), "--port", rig.port + 50)
    page.open(app)
    app.stop()
    app.start("--port", rig.port + 51)
    first = page.new_window()
    page.open(app)
    time.sleep(2)
    app.stop(signal.SIGKILL)
    type_at_end(page, " Stern CRACKED.")
    page.wait(".unsent-warning", "This browser keeps them")
    page("DELETE", "/window")
    page.go_to(first)
    app.start("--port", rig.port + 50)
    app.stop()
    app.start("--port", rig.port + 50)
    if CONTROL:
        page.new_window()
        page.open(app)
    arrived = until(lambda: "CRACKED" in app.notes(), 30)
    said = says(page)
    page.click("button.sync")
    said["details"] = " ".join(page.text(".sync-details").split())
    is_warned = said["warning"] or "missing" in said["sync"] or "port " in said["details"]
    verdict(arrived or is_warned, f"the notes read {app.notes()!r}; {said}")
