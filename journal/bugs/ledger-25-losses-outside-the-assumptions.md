# ledger-25: three losses outside the assumptions

Status: the first is fixed, the second is narrowed, and the third is open.

**Found by** the tester of the project's own record, in the manual. It had no script.

## Rot in a killed device's last write

**Cause.** SQLite drops a last commit whose checksum fails, as it must after a power cut. Nothing said that this one had been fsynced, so an edit that had returned went in silence.

**Fix.** After each fsync the store notes where the log ends, in `store.db-end`. A log whose sound part ends earlier is refused, as any other damaged one is, and `device salvage` reports the loss.

**Weighed.** A mark inside the log, after its last frame, needs no new file. But one wrong offset would write over a commit.

**Test.** `LogFileTest.rotInTheLastCommitIsReportedOnceItWasFsynced`.

**Cost.** Each commit's frames are read back from memory, and 32 bytes are written. The note is not fsynced, which would double an edit's wait. So a power cut within seconds, and rot in that same write, still pass unnoticed.

## A vouch for an old disk

After a reboot nothing on the two running nodes shows that a disk is old, as [K15](k15-reboot-beside-a-dead-node.md) explains. That is why the operator is asked.

**Narrowed.** That holds only if the node's whole folder went back. A node now names one of its fsyncs in `last-fsync`, outside `data/`, each minute and when it stops. A store that lacks that fsync takes no vouch until it has caught up.
The test is `FsyncNoteTest.anOlderStoreTakesNoVouchButItsOwnDoes`. The cost is one small file written each minute.

**Left.** A snapshot of the whole folder, or of the store in the last minute before a power cut, still takes a false vouch. `known-bugs/ledger/ledger-25-a-vouch-for-an-old-disk.py` now shows the first.

## Both buckets lost

A cold photo has two copies, and backups hold none. A third would be a new feature, and was not tried.
