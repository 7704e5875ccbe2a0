# device-5: an earlier release's backup passed for the file of a new log

Status: fixed.

Found by the tester of device fixes. A log names the stamp of the file that it follows, but every file of an earlier release has the stamp 0. So if the first program after an upgrade was killed,
any older backup could be copied under its log, and the mixture said "up to date" without saved work.

**Fix.** A file with no stamp gets one in a commit of its own, and is checkpointed, before any other write.

Cost: one more commit and checkpoint in a store's life. On a disk too full for the checkpoint the gap stays until there is room.

Test: `LogFileTest.norDoesAnEarlierVersionsBackupOverAStoreThatWasJustUpgraded`, which I saw fail without the fix. Android's engine has the same change, but no test of this case.
