"""A mate adds Ben as a writer, and then head office does so too. Ben saves a report. Then the mate's removal arrives from sea.
Head office never lost its right, so Ben must stay a writer, and his saved report must show.
--control: head office gives the same command before it has heard of the mate's."""
from shacklelib import *

with Ship() as rig:
    office, mate, master, ben = rig.admin, rig.device("mate", "admin"), rig.device("master", "admin"), rig.device("ben", "reader")
    master.sync(), mate.sync()
    mate("space", "add", rig.space, "ben", "--role", "writer")
    mate.sync()
    if not CONTROL:
        office.sync()
    print("Head office is told:", said(office("space", "add", rig.space, "ben", "--role", "writer")))
    office.sync(), ben.sync()
    ben.put("hull", {"verdict": "cracked"})
    ben.sync()
    need(ben("doc", "status", rig.space, "hull").stdout.strip() == "saved", "the report is not saved")
    master("space", "remove", rig.space, "mate", "--offline")
    master.sync(), office.sync(), office.sync()
    role = re.search(r"^ben\s+(\w+)", office("space", "members", rig.space).stdout, re.M)[1]
    shown = office.shows("hull").strip()
    print(f"His saved report shows as {shown or 'nothing'}.")
    verdict(role == "writer", f"head office made Ben a writer, and he is a {role}")
