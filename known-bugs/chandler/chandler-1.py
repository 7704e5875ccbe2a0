"""Node 0 is replaced and its folder deleted. Later the others are backed up and restored, but node 3 has no backup.

Every backup is newer than the removal, so the confirmed cluster must serve without node 0.
In the control node 3 has a backup too.
"""
from chandlerlib import *

with Ops(cli=under_test()) as rig:
    rig.admin.put("survey", {"hull": "pitted"})
    rig.admin.sync()
    rig.op("replace", "--node", 0, "--timeout", 240)
    time.sleep(5)
    shutil.rmtree(rig.node(0), ignore_errors=True)
    backed_up = (1, 2, 3) if CONTROL else (1, 2)
    for n in backed_up:
        rig.backups("create", n)
    rig.kill(1, 2, 3)
    for n in (1, 2, 3):
        shutil.rmtree(rig.node(n) / "data")
    for n in backed_up:
        rig.backups("restore", n)
    rig.start(1, 2, 3)
    confirmed = rig.backups("confirm", 1)
    last = rig.admin.try_sync(60)
    verdict(last.returncode == 0, f"confirm: {said(confirmed)} sync: {said(last)}")
