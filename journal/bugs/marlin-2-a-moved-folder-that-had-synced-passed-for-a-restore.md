# marlin-2: A moved folder that had synced passed for a restore

**Found by** the tester of the fixes on devices. A folder was copied to a new disk under 0.4.0, synced from there, and was upgraded at sea. It refused its waiting edit until the next sync. The fix of [cleat-3](cleat-3-more-rollbacks-leave-no-trace.md) caused it.

**Cause.** The key file's times show the copy, but 0.4.0 noted no sync.

**Fix.** It did keep the receipts for its uploads, and those have the nodes' clocks. If every signer of one is later than the copy, the folder is judged as one that was never copied.
This release notes its verdict before it keeps an ack of its own, so that its own half-finished sync proves nothing.

**Rejected.** The store's time of writing shows use, not a sync. Receipts for others' items may have come from a shipmate.

**What is left.** A sync by 0.4.0 that uploaded nothing, or did so within the second of the copy, leaves no such receipt. The folder then looks like a restored backup, whose edit must wait. That keeps its script.

**Tests.** `RolledBackFoldersTest.aCopyFromWhichAnEarlierReleaseHasSyncedWaitsForNothing` failed before. `anUploadByThisReleaseDoesNotPassForSuchASync` fails without the note.

**Cost.** Until its first sync, such a copy reads its receipts at each opening. A restore of a 0.4.0 folder goes unnoticed, as it did in 0.4.0, if that release uploaded from it and was cut off before it had read,
or if the tablet's clock is behind by more than the age of the backup's last upload.
