"""A device that says Working offline must not fetch a photo. It stands for what is left of screen-25.

--control does not ask for it.
"""
import sys; sys.dont_write_bytecode = True
from pages import *

with Ship() as rig:
    tablet, admin = two_apps(rig)
    tablet("PUT", "metered", {"metered": True})
    admin.put(survey())
    admin("PUT", admin.doc("/attachments/scan.png"), picture(600))
    meet(admin, tablet)
    is_here = lambda: tablet("GET", tablet.doc("/attachments"))["attachments"][0]["downloaded"]
    page = rig.page(tablet, "Annual survey")
    page.wait("button.sync", "Working offline")
    need(not is_here(), "the sync brought the photo")
    page.click(".photo")
    CONTROL or page.click("dialog[open] button", "Download")
    came = bool(until(is_here, 10))
    verdict(not came, f"the photo was fetched: {came}; the status: {page.text('button.sync')!r}")
