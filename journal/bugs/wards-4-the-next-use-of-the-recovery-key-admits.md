# wards-4: the next use of the recovery key admitted a thief's edits

Status: fixed. It came with the fix of [thieves-4](thieves-4-restore-holds-a-revoked-tablets-work.md).

The tester of the rules for late grants found this, and its cause. In a cluster that had once been restored, the recovery key revoked a stolen tablet, and its folder was deleted. The thief's later edits were held.
The next `recovery use` and `sync` gave them all effect, with no warning.

**Cause.** A device notes what is saved when it first hears of a revocation, and after a restore it speaks for that work. If it had signed the revocation, it took its whole log to be older.
A new folder has the same key, and first hears with the late work already in its log. So does a revoker's folder that is put back from a copy.

**Fix.** Only the command that makes a revocation notes the whole log. Any other first hearing notes what the device had at its last full reading, which in a new folder is nothing.

**Wrong guess.** The tester and I suspected the same without a restore, since a revoker also keeps what it knew to be saved against the replicas' word. With the case still open, the edits stayed held before the fix,
on real processes and in the simulator. That path reads the same note, so the fix covers it anyway.

**Cost.** Another folder of the revoker's knows no more than any member does. After a restore, work that only such a folder has is held until `space admit`.

**Tests.** `RestoredWorkStoriesTest.aNewFolderOfTheRevokersSpeaksForNoLateWork`. I saw its two cases with a restore fail without the fix.
