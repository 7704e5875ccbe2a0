# marlin-2: A moved folder that had synced passes for a restore

Status: open. A fix was built and taken out again. `known-bugs/run marlin-2` shows it.

**Found by** the tester of the fixes on devices. A folder was copied to a new disk under 0.4.0, synced from there, and was upgraded at sea. It refuses its waiting edit until the next sync, and loses nothing.
The fix of [cleat-3](cleat-3-more-rollbacks-leave-no-trace.md) caused it, and stays, since an edit that is made twice is worse.

**Cause.** The key file's times show the copy, but 0.4.0 noted no sync.

**What failed.** 0.4.0 did keep the receipts for its uploads, and those have the nodes' clocks. The fix took a folder for no copy if a receipt was later than the copy.
But an upload does not show that the device has read, and the clocks are the host's. A sync that was cut off, a slow tablet or a lying node would each have hidden a real restore.
That swaps a refusal for a doubled edit. The tester of the newest fixes showed it with a courier's receipts (gimbal-2). It also missed a sync that uploaded nothing.

**Rejected.** The store's time of writing shows use, not a sync. Receipts for others' items may have come from a shipmate.

**Test.** `RolledBackFoldersTest.anUploadDoesNotEndACopysWait` keeps the safe side.
