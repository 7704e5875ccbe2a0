"""QUERY-11: a held edit that takes effect by an unsent decision must not be "saved" while shipmates who are up to date have it held.

Two admins remove each other, which holds an edit. With no link, a third settles it as the guide says. --control then syncs.
"""
from sextantlib import *

with Rig(cli=LAUNCHER) as rig:
    office, mate, ada, bo = rig.admin, rig.device("mate"), rig.device("ada", "admin"), rig.device("bo", "admin")
    office.put("hull", {"verdict": "seaworthy"})
    settle(office, mate, ada, bo)
    bo("space", "remove", rig.space, "ada", "--offline")
    ada.put("hull", {"verdict": "unsafe"})
    ada.sync()
    ada("space", "remove", rig.space, "bo", "--offline")
    ada.sync()
    bo.try_sync(20)
    office.sync()
    need(office.get("hull")["verdict"] == "seaworthy", "the edit is not held")
    app = App(office)
    app.online(False)
    app.stop()
    office("space", "remove", rig.space, "bo", "--offline")
    office("space", "add", rig.space, "ada", "--role", "admin")
    CONTROL and office.sync()
    app.start()
    shown = app.get("hull")
    need(shown["value"]["verdict"] == "unsafe", f"the edit did not return: {shown}")
    mate.sync()
    theirs = mate.get("hull")["verdict"]
    verdict(shown["status"] != "saved" or theirs == "unsafe",
            f"the office has 'unsafe', {shown['status']}, with warnings {shown['warnings']}; a shipmate who is up to date has {theirs!r}")
