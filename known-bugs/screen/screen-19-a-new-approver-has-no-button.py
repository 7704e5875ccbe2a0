"""A new approver must get Sign off in the report that is open. It stands for what is left of screen-19.

--control opens the report afresh.
"""
import sys; sys.dont_write_bytecode = True
from pages import *

with Ship() as rig:
    tablet, admin = two_apps(rig)
    admin.put(survey())
    meet(admin, tablet)
    page = rig.page(tablet, "Annual survey")
    page.stored()
    need(not tablet.get()["may_sign"], "the tablet is an approver already")
    admin("PUT", f"spaces/{rig.space}/approvers/{tablet('GET', 'status')['device']}")
    meet(admin, tablet)
    need(tablet.get()["may_sign"], "the appointment did not arrive")
    CONTROL and page.reload()
    is_offered = bool(until(lambda: page.all(".page > button", "Sign off"), 10))
    verdict(is_offered, f"the device may sign; the page offers it: {is_offered}")
