# thimble-2: a stand-in store that had once caught up displaced good backups

**Found** by the tester of the fix of [davit-1](davit-1-the-store-under-the-mount-point.md). A node starts without its disk, and catches up into the store under the mount point. The disk comes back, and new work is backed up. When the mount fails again, `backup create --keep 1` took the stale store and deleted the good backup.

**Cause.** Catching up takes away a stand-in's mark. The node knew from `last-fsync` that the store was old, but a backup never asked.

**Fix.** No checkpoint is made of a store that lacks the fsync in that file, whether the node runs or not.

**Test.** `FsyncNoteTest.anOlderStoreDisplacesNoBackupUntilItHasCaughtUp` failed before.

**Cost.** Such a store cannot be backed up until its node has caught up.

**Left.** `cluster status` still advises a vouch, which that node ignores. Only a refused backup says that the store is old.
