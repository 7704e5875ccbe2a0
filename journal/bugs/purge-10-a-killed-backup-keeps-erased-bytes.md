# purge-10: a killed backup kept erased bytes on a node

**Found** by the tester of erasure. After a purge and a restart, `data.checkpoint/` still had the whole scan.

**Cause.** Only a backup deleted its checkpoint.

**Fix.** The node's chores delete a checkpoint whose `backup.lock` nobody holds. A backup that starts in just that moment is told that another runs.

**Test.** `BackupsTest.aNodeDeletesTheCheckpointOfABackupThatWasKilled`.
