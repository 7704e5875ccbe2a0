"""P3: two members with the same items show the same, also after the host has rotated its nodes' keys.

A demoted tablet's late edit is dated, and travels to a member whose map is newer. Control: no rotation.
"""
from crew import *

WHOLE = ("--space", "aurora")

with Rig() as rig:
    admin = rig.admin
    anna, mate = crew(rig, anna="writer", mate="writer")
    cook = rig.enrol("cook")
    admin("space", "add", rig.space, "anna", "--role", "reader")
    courier(admin)
    anna.put("late", {"by": "anna"})
    anna.sync(), mate.sync()
    need(not mate.shows("late"), "the late edit is not held")
    if not CONTROL:
        run("cluster", "rotate", "--dir", rig.cluster, "--node", "0,1")
    cook.sync()  # It is in no space yet, and joins at sea.
    hand(mate, admin, *WHOLE)
    admin("space", "add", rig.space, "cook", "--role", "writer")
    hand(admin, mate, *WHOLE), hand(admin, cook, *WHOLE)
    for _ in range(2):
        hand(mate, cook, *WHOLE), hand(cook, mate, *WHOLE)
    verdict(mate.shows("late") == cook.shows("late"), f"the mate: {look(mate, 'late')} | the cook: {look(cook, 'late')}")
