# bilge-1: a late backup was refused once its node had been backed up again

**Found** by a tester of the operator's tools. A node's backup disk was out of reach at a restore. When it came back the timer backed the node up there, and the old backup could then not be handed over through a new node.

**Cause.** `Backups.mayInherit` judged by the saved keys, which are the newest backup's, and so those of a node of the present generation.

**Fix.** It also goes by the chosen backup's own map: one from an earlier generation may go into any new node.

**Test.** `BackupsTest.soDoesALateOneOfANodeThatHasBeenBackedUpSinceTheRestore`.

**Left.** Such a backup still expires in its turn, after seven more.
