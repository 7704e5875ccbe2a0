"""K38. The app is killed, someone types on and closes the page, and the browser's storage is cleared. Once the app is back and
open, the typing must reach the device.

Control: the storage is not cleared.
"""
from rig import CONTROL, Rig, until, verdict
from rig.api import App
from rig.browser import SURVEY, Browser

with Rig() as rig:
    rig.admin.put("survey", SURVEY)
    app, browser = App(rig.admin), Browser(rig)
    browser.open_survey(app)
    app.kill()
    browser.add_to_notes(" Stern CRACKED.")
    browser.wait(".unsent-warning", "This browser keeps them")
    browser.close_page()
    if not CONTROL:
        browser.clear_storage(app)
    app.start()
    browser.open_survey(app)

    def notes():
        return app.get("survey")["value"]["notes"]

    verdict(until(lambda: "CRACKED" in notes(), 20), f"the device's notes read {notes()!r}, and the page says {browser.text('.state')!r}")
