"""berth8-1: an inspector once unfollowed a ship, and freed nothing. Back on board, with no link, she follows it again and meets a
shipmate who is up to date, so she has every item that the cluster has. She can start no report and sign none until she is
ashore, and is told to follow the space, which she has done.

In the control her tablet runs 0.6.0. With --upgrade it runs 0.6.0 until after the meeting.
"""
import sys
from rig import ANY, CONTROL, Rig, hand, need, said, verdict
from rig.releases import released
from gangwaylib import sign

with Rig(level="0.6") as rig:
    rig.admin.put("tank-1", {"grade": "A"})
    anna, mate = rig.enrol("anna"), rig.enrol("mate")
    if CONTROL or "--upgrade" in sys.argv:
        anna.cli = released("0.6.0")
    rig.admin("space", "add", rig.space, "anna", "--role", "admin")
    rig.admin("space", "add", rig.space, "mate", "--role", "writer")
    rig.admin.sync(), anna.sync()
    anna("space", "unfollow", rig.space)
    mate.sync()
    rig.operate("down")  # At sea.
    anna("space", "follow", rig.space)
    hand(mate, anna, "--space", rig.space)
    mate.start("peer", "serve", "--bind", "127.0.0.1", "--port", rig.port + 90)
    need(any(anna("sync", "--peer", f"127.0.0.1:{rig.port + 90}", "--timeout", 20, allow=ANY).returncode == 0 for _ in range(8)), "they did not meet")
    if not CONTROL:
        anna.cli = rig.cli
    started, signed = anna.put("tank-2", {"grade": "B"}, allow=ANY), sign(anna, "tank-1")
    verdict(started.returncode == signed.returncode == 0, f"a new report: '{said(started)}'; a sign-off: '{said(signed)}'")
