# capstan-1: a second salvage dropped the verdict that 0.4.0 had kept

**Found** by the tester of the latest fixes. A salvage by 0.4.0 kept an edit with a verdict, a row and a photo. After the upgrade, the next salvage attached the photo, deleted the row and named nothing else.

**Cause.** The fix of hawser-2 made a `RESCUED` row one file, and read it as one. A row of 0.4.0 is a whole edit.

**Fix.** `RescuedFiles` first takes each old row apart: a row for each file, and a line for every other operation. It does so also while the device may not write.
An old row is told by its key, which is a change's id and not the row's hash. Nothing else in the format changes.

**Test.** `KeptFilesTest.allOfAnEditThatAnEarlierReleaseKeptIsAttachedOrSpelledOutOnce`.
