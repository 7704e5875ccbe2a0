# A notice of moving was followed before it was on the disk

- **Found by** a tester's recorded load (`load-run.py`, seed 975334027), as a lead with no script.
- **How it showed.** A device that was killed 0.4 s after it first dialled the new cluster had forgotten the notice, and had work acked by the former one.
- **Cause.** A sync's turn is one transaction, and stays open for up to 500 ms so that frames share an fsync. The next dial ran in the turn that had stored the notice.
- **Fix.** `DeviceLoop` ends the turn when the device changes its cluster.
- **Test.** `DeviceLoopTest.aNoticeOfMovingIsOnTheDiskBeforeTheNextTask`.
- **Cost.** One more fsync for each move.
