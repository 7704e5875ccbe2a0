# device-13: rot in a checkpointed log put old pages over a newer file

Status: fixed.

It was a lead of the tester of device fixes, from the code. I showed it on the engine only, not on the programs.

A process is killed just after a checkpoint, before its log starts again, and a bit of that log rots. Salvage cut the log back to its sound start, and SQLite replayed that over a file which
already had everything. The store went back from seven writes to four, with pages of both ages. Rot in the last commit would do the same with no salvage, since that looks like a torn write.

**Fix.** If a log has a bad frame, and the file already has every page as the log leaves it, opening drops the whole log. At first it refused, which was [cabin-1](cabin-1-two-power-cuts-shut-a-device.md).

A checkpoint that was cut short, and rot in its log as well, leave no whole version to go back to.

Test: `LogFileTest.rotInALogThatWasCheckpointedCostsNothingAndReplaysNoOldPages`. I saw its first case fail before the fix.
