#!/usr/bin/env python3
"""app-11, three of its cases. A search must not match a finding's hidden id. "To decide" must list a report that was
deleted while it was edited. "Work offline" must outlast a restart. Control: an id that does not match, a conflict in a
report that is not deleted, and no restart. Needs browser.py and openbugs.py."""
from browser import *

with Rig() as rig, Browser(rig) as page:
    finding = {"id": "aa1c09d2-77e0" if CONTROL else "5a1c09d2-77e0", "text": "Pitting", "location": "Tank 3", "severity": "minor"}
    ada, bo = two_apps(rig, findings=[finding])
    wrong = []

    page.open(ada)
    page.click("[type=search]")
    page.keys("tank 5")
    if not until(lambda: not page.text("button.row"), 30 if CONTROL else 8):
        wrong.append("'tank 5' finds a report on Tank 3")

    bo.edit(set_to("/vessel", "MV Borealis"))
    if CONTROL:
        ada.edit(set_to("/vessel", "MV Australis"))
    else:
        ada("DELETE", ada.doc())
    meet(bo, ada)
    need(ada("GET", ada.doc("/state"))["conflicts"], "there is no conflict")
    page("POST", "/refresh")
    page.click("nav label", "To decide")
    if not until(lambda: page.text("button.row"), 30 if CONTROL else 8):
        wrong.append("'To decide' leaves out a report that needs a decision")

    ada("PUT", "online", {"online": True})
    page.click("button.sync")
    time.sleep(1)  # Or the next click might be taken for a double tap.
    page.click("button", "Work offline")
    need(until(lambda: ada("GET", "status")["sync"]["phase"] == "offline", 30), "the app did not go offline")
    if not CONTROL:
        ada.stop()
        ada.start()
    if ada("GET", "status")["sync"]["phase"] != "offline":
        wrong.append("'Work offline' is forgotten at a restart")
    verdict(not wrong, "; ".join(wrong) or "all three are right")
