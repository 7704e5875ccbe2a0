# operator-9: an interrupted `cluster add` leaves a folder that cannot start

Status: fixed.

**Found by** the tester of the operator's tools. Killed while the voters decided, the command left a node in the map whose folder had no map.

**Cause.** Those files were written by the command, after the decision.

**Fix.** They are written by whichever command first learns a map with that node's key, before it stores that map. So the operator's folder never has a map whose nodes' folders are incomplete.

**Test.** `OrdersTest.anAdditionWhoseCommandEndedIsCompletedAndReplacesNoOtherNode`.

A later check took the fix out of a scratch copy: with nothing that completes the folder, the test failed, since the node could not start.
