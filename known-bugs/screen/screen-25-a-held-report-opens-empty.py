"""An admin must be able to read a held report in the page before restoring it. It is what is left of screen-25.

--control does not remove its author.
"""
import sys; sys.dont_write_bytecode = True
from pages import *

with Ship() as rig:
    tablet = rig.device("tablet")
    tablet.put("survey", survey())
    tablet.sync()
    if not CONTROL:
        rig.admin("space", "remove", rig.space, "tablet", "--offline")
    rig.admin.sync()
    page = rig.page(App(rig.admin))
    CONTROL or page.click(".list .segments label", "Held")
    page.click("button.row", "survey")
    verdict(until(lambda: "Bow sound." in page.everything(), 5), f"the report reads {page.text('.report')[:200]!r}")
