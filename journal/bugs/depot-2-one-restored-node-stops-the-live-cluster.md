# depot-2: confirming one restored node stops a live cluster

Status: fixed.

**Found by** the tester of the operator's tools, whose observations these are. It was a regression: generations brought it.

**How it showed.** One node was restored from before its rotation, and exited with the advice to run `backup confirm`. That began a generation,
so with another node down every partition stopped.

**Cause.** The advice was meant for a whole restored cluster, and the command did not tell the two cases apart.

**Fix.** `backup confirm` refuses, and names `cluster replace`, if the running generation itself rotated the node's keys and both other replicas of
each of its partitions answer and are not restored. The node's error now gives that advice first. Where another replica is missing too, the backup may hold
the only copy of a change, so the command still goes ahead, and partitions then wait for every node.

**What failed.** My first version never refused, as the tester's script showed. The command asked the others under the node's retired key, and they turned it away.
It now asks again as the operator.

**Cost.** One more survey. Such a node is replaced, and its backup goes unused.

**Test.** `RestoredClusterTest.aBackupFromBeforeItsRotationBeginsNoGenerationInAClusterThatLivesOn`. I saw it fail without the fix.
