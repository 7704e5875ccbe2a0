# davit-2: a log without its start went in silence

**Found** by the tester of disks and restores. Five edits returned, and the process was killed. With the first sector of `store.db-wal` overwritten, or the log cut to nothing, the device opened without them.

**Cause.** The [note of the log's end](ledger-25-losses-outside-the-assumptions.md) counted only if its salt was the log's, and both places that gave the log's salt lie in that sector. A header of zeros even passed its checksum.

**Fix.** The note also has the name that `store.db` bears until a checkpoint gives it those commits. While it does, the log must be the noted one, whatever is left of it, or the device asks for a salvage.
With no note, as 0.4.0 leaves a folder, the salt comes from the first later frame that follows its predecessor.

**Weighed.** Refusing whenever a note has no log would shut a sound device that was killed just after a checkpoint.

**Tests.** `LogFileTest.soIsALogWhoseStartOrWholeIsGone` and `laterCommitsShowALostStartEvenWithNoNote` failed before.

**Cost.** Eight more bytes in the note. Names have 16 bits, so one in 65,535 notes that a power cut left several checkpoints old asks for a salvage that loses nothing.
