# yard-1: `backup confirm` refused the only backup of acked work

Status: fixed.

**Found by** the tester of servers; the steps and the cause are from that report. It was a regression, by the fix of depot-2.

**How it showed.** The three replicas of a partition are restored beside a node that lived on. One has the newest backup, from before its keys were rotated. `backup confirm` refused it, and said that the other replicas held its data.
They did not, and waited for it. The only way on that the status offered lost an acked document.

**Cause.** A node stops saying "restored" once another has vouched for its map, long before it has caught up. The command took that for holding the data.

**Fix.** It refuses only if both other replicas vote in each of the node's partitions, and no other partition waits for the node.

**Cost.** While a second replica is catching up, the command begins a generation, which stops all partitions until every node runs.

**Test.** `RestoredClusterTest.aBackupFromBeforeItsRotationIsTakenIfTheOtherReplicasWaitForIt`. I saw it fail without the fix.
