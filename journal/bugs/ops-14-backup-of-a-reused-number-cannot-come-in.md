# ops-14: a node's backup could not come in once its number had been given out again

Status: fixed.

**Found by** the tester of the operator's tools, from the code. A cluster is restored from backups that are older than node 3, and `cluster add` gives that number to a new node. The earlier node 3 may have the only copy
of acked work. It cannot join, and `backup restore` refused its backup for any other node's folder.

**Fix.** `backup restore` now takes it for a node that has never started, if the cluster was restored and its map lacks the backup's key. Only the store is restored. To the node that is an old disk like any other, and it hands over
whatever partitions are not its own. I weighed giving the earlier node a new number in one more generation. That would stop all partitions, and its address may be taken too.

**Test.** `BackupsTest.theBackupOfANodeWhoseNumberWasGivenOutAgainGoesIntoANewNode`. I saw it fail without the fix.
