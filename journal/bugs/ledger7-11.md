# ledger7-11: a cluster that is put back from copies of its files serves a revoked tablet

Status: fixed.

**Found** by a tester, with `ledger7-11-a-cluster-put-back-from-file-copies-serves-a-revoked-tablet.py`. All nodes' folders are copied, and put back later. A reader is "up to date" without a saved report, and a tablet that was revoked since syncs again.

**Cause.** Each node knew by its `FolderStamp` that it was a copy, but only the vouch asked. So copies passed for intact, and proved each other. The limits called that impossible to fix, which is true only of snapshots of whole disks.

**Fix.** A copy counts as gone back until it has caught up. One catches up by itself, and two replicas of a partition wait for `backup confirm`. Its file of revocations counts as lost, though its entries are used, so after that the nodes also wait for a named administrator. Its erasures are old too, but nothing rests on their being complete: as after the loss of the folders, a device that has a later one uploads it again.

**Test.** `FsyncNoteTest.aCopyOfTheWholeFolderTakesNoVouchUntilItHasCaughtUp`, whose assertion was the opposite, and `CopiedFoldersTest`.

**Cost.** Copying two replicas' folders at once, or changing their owner or mode while they are stopped (see sounder-1), takes a confirmation unless the machines' marks prove them. Renaming a folder costs nothing. A snapshot of a whole disk that peers refute still keeps its list of revocations.
