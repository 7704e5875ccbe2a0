# ops-4: backups failed if `data/` was a link or a mount

Status: fixed.

**Found by** the second tester of the operator's tools; its script showed it again for me. Every backup failed with "CURRENT: No such file", and blamed the backups' disk.

**Cause.** A checkpoint is made of hard links, and lay beside `data/`, on another file system. The command took the folder that the failed attempt left for a success. A restore renamed across file systems likewise,
and did not look through a link to see whether a store was there.

**Fix.** `StoreFolder` decides where such folders lie: beside `data/` as before, so that a running node of 0.2.0 can still be backed up, or in `data/aside/` if that is a link or a mount. There a restore cannot rename one folder, so it moves the
files in with `CURRENT` last, without which no store opens, and the next restore clears up after one that was killed meanwhile. A checkpoint that fails is deleted, and the node's reason reaches the command.

**Test.** `BackupsTest.aStoreOnAnotherDiskIsBackedUpAndRestoredThere`, with a link into shared memory. I saw it fail with the fix taken out.
