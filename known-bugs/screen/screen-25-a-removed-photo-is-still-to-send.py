"""A photo that was removed before it was sent must not count as one to send. It stands for what is left of screen-25.

--control adds no photo.
"""
import sys; sys.dont_write_bytecode = True
from pages import *

with Ship() as rig:
    tablet, _ = two_apps(rig)
    tablet.put(survey())
    if not CONTROL:
        tablet("PUT", tablet.doc("/attachments/scan.png"), picture(600))
        tablet("DELETE", tablet.doc("/attachments/scan.png"))
    waiting = tablet("GET", "status")["attachments"]["to_send"]
    verdict(waiting == 0, f"the report has no photo, and {waiting} to send")
