#!/usr/bin/env python3
"""The app is down when someone settles a conflict, and a shipmate's other choice arrives first. The app is started, and
opens a new tab, as it does at each start. That tab must say that the choice was not made, or the old one must ask before
it closes. Control: the user stays in the old tab."""
from bridge import *

with Rig() as rig, Browser(rig) as page:
    ada, bob = two_apps(rig)
    ada.edit(set_to("/port", "Bergen"))
    bob.edit(set_to("/port", "Oslo"))
    meet(ada, bob)
    page.open(ada)
    page.wait("button.option", "Bergen")
    ada.stop()
    page.click("button.option", "Bergen")
    page.wait(".unsent-warning", "This browser keeps them")
    bob.choose("Oslo")
    bob.sync()
    ada.device.sync()
    old = page("GET", "/window")
    if not CONTROL:
        page.go_to(page("POST", "/window/new", {"type": "tab"})["handle"])
    ada.start()
    if not CONTROL:
        page.open(ada)
    page.wait(".state", "Saved")
    time.sleep(3)
    said = says(page)
    page.go_to(old)
    asks = page.script("return !dispatchEvent(new Event('beforeunload', {cancelable: true}))")
    verdict("not made" in said["warning"] or asks,
            f"Bergen was chosen, and the port is {ada.get()['value']['port']!r}; the tab in sight: {said}; the old tab: {says(page)['warning']!r}")
