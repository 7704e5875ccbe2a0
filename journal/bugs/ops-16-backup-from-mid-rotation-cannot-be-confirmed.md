# ops-16: a backup from the middle of a rotation could not be confirmed

Status: fixed.

**Found by** the tester of the operator's tools, from the code. A node has made its next keys, and the map names them, but the backup still has the earlier ones in `identity.json`. `backup confirm` ended with "the keys are not in its map".
It is narrow: `backup create` itself refuses while the node's own map is ahead of its keys, which my first test ran into. So the newer map must arrive during the backup, or come from another node's.

**Fix.** The command takes up prepared keys that the map names, as a start does, before and after it asks the other nodes.

**Test.** `BackupsTest.aBackupFromTheMiddleOfARotationIsConfirmedUnderItsNewKeys`. I saw it fail without the fix. No test covers a map that comes from another node.
