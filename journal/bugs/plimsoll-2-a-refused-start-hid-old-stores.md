# plimsoll-2 and plimsoll-4: a refused start of 0.4.0 hid old stores

**Found** by the tester of the fixes for stores. Both came from the fix of stanchion-1, and were never released.

**How it showed.** The stores went back to older copies, and 0.4.0 was started by mistake and refused them. This release then served from them, and a tablet was "up to date" without a saved report. After such a start, disks that were mounted late also needed `backup confirm` (plimsoll-4).

**Cause.** 0.4.0 writes `last-run` even if it never opens the store. That file was taken as proof that it had, so `last-fsync` was dropped, and the time of the last run was replaced.

**Fix.** That fix is undone.

**Test.** `FsyncNoteTest.aStartOfAnEarlierReleaseThatRefusesTheStoreHidesNeitherItsAgeNorItsIdleness` failed before. It replaces the test of stanchion-1.

**Cost.** stanchion-1, a needless wait, is open again.
