# bilge-2: sound backups kept a flawed one's rot

**Found** by a tester of the operator's tools. One byte of a segment read wrong during one backup, which rightly failed. Seven later ones were called sound, and a restore from the newest lost a saved photo.

**Cause.** The bodies were checked in the node's files, but a copy was reused if it had the right name and size and matched its own checksum, which had been taken from the rotten bytes.

**Fix.** A copy is reused only if it has the checksum that the node's file has now. That is read before the bodies are checked, and a new copy must match it afterwards, or the backup is flawed. So the next backup also mends a folder that 0.6.0 left with such a copy. A copy that fails for want of room no longer stays to fill the disk.

| Option | Why not |
| --- | --- |
| Check the bodies in the copies | It reads the backup's disk at random, and that is often a slow one. |
| Reuse no copy that only a flawed backup has | Free, but it misses a fault between the check and the copy, and mends no folder. |

**What failed.** The first form made a flawed backup take the rotten segment, where an earlier sound copy of it was at hand. `aRottenBodyFailsTheBackupWhichDisplacesNoSoundOne` caught that.

**Test.** `BackupRotTest.aReadFaultThatHasPassedIsInNoLaterBackup`, which failed before.

**Cost.** A backup reads the node's segments once more, at its paced rate: three passes for two. That is counted, and not timed.
