# sounder-1: a `chown -R` long ago turned a power cut into a restore

Status: fixed for a node that runs this release. Caused by the fix of ledger7-11.

**Found** by a tester, with `sounder-1-a-chown-weeks-ago-turns-a-power-cut-into-a-restore.py`. The manual's `chown -R` is run again over three running nodes, one at a time. Nothing shows. After a later power cut all partitions wait, the vouch is refused, and only `backup confirm` helps.

**Cause.** A change of owner or mode moves the change times that make up the `FolderStamp`. Only a start looked at the stamp, so the damage stayed hidden and added up over nodes.

**Fix.** A running node renews its stamp, twice a second if it is spoilt and once more as it stops (`FsyncNote.renewStamp`). It does so only while its store is in place, the run did not begin on a copy, and the note holds what the run last wrote.

The tester proposed to ask only for the note's inode. That would stamp a copy which is written in place over a running node. The note's content gives such a copy away, but the next fsync would overwrite it, so each write of the note first reads it, and marks the folder as a copy if another note lies there.

**Test.** `FsyncNoteTest.aChangeOfModeUnderARunningNodeMakesNoCopy` and `norDoesOneJustBeforeItStops` failed before. `aCopyStaysOneWhateverIsDoneToItsModes` and `aCopyThatIsWrittenOverARunningNodeIsStillOne` guard the other side.

**Cost.** One read of 32 cached bytes with each fsync, not timed. A copy that is written over a running node, and is so fresh that no fsync has come since, now passes.

**Left.** A `chown` of a stopped node's folder, one under 0.6.0, or one that a power cut follows before the next renewal (which a compaction can delay) still counts as a copy. Nothing on the disk tells those from `cp -a`. So the upgrade restarts nodes one at a time.
