# ledger-25: three losses outside the assumptions

Status: the first is fixed, the third is open, and [notes](../notaries.md) narrow the second to a copy that no running node has seen the node get past.

**Found by** the tester of the project's own record, in the manual. It had no script.

## Rot in a killed device's last write

**Cause.** SQLite drops a last commit whose checksum fails, as it must after a power cut. Nothing said that this one had been fsynced, so an edit that had returned went in silence.

**Fix.** After each fsync the store notes where the log ends, in `store.db-end`. A log whose sound part ends earlier is refused, as any other damaged one is, and `device salvage` reports the loss.

**Weighed.** A mark inside the log, after its last frame, needs no new file. But one wrong offset would write over a commit.

**Test.** `LogFileTest.rotInTheLastCommitIsReportedOnceItWasFsynced`.

**Cost.** Each commit's frames are read back from memory, and 32 bytes are written. The note is not fsynced, which would double an edit's wait. So a power cut within seconds, and rot in that same write, still pass unnoticed.

## A vouch for an old disk

After a reboot nothing on the two running nodes shows that a disk is old, as [K15](k15-reboot-beside-a-dead-node.md) explains. That is why the operator is asked.

**Narrowed.** That holds only if the node's whole folder went back. A node now names [each of its fsyncs](vault-11-putting-the-disks-back.md) in `last-fsync`, outside `data/`. A store that lacks that fsync takes no vouch until it has caught up.
The test is `FsyncNoteTest.anOlderStoreTakesNoVouchButItsOwnDoes`.

**Narrowed again.** That file also names its own inode, so a folder that was put back file by file takes no vouch either. `FsyncNoteTest.aCopyOfTheWholeFolderTakesNoVouchUntilItHasCaughtUp` failed without that.
A folder that was only moved to another disk pays for it: until it has caught up once, it needs `cluster lost` or `backup confirm` where a vouch would have done. The file's change time would catch more copies, but `chown -R` changes it too.

**Left, with no fix.** A snapshot of the whole disk keeps inodes, and so may a copy. Both running nodes then have the very bytes that they would have if the power had failed at the snapshot, when the vouch is true.
`known-bugs/run ledger-25` now shows that.

## Both buckets lost

A cold photo has two copies, and backups hold none. A third would be a new feature, and was not tried.
