# gimbal-3: an increment after a repeat counted twice

Status: fixed.

**Found** by the tester of the salvage fixes. A restored tablet sent an edit without an id again, as a `repeat`, synced, and then sent the increment that had followed it. The count was 2, with no conflict.
The fix of [marlin-1](marlin-1-two-increments-with-one-id-counted-once.md) caused it.

**Cause.** An increment stays the twin of another version's only if the versions differ by a write that was made twice. That was told by ids alone.

**Fix.** `Tries.areTwoTries` also pairs a repeat with an equal edit of its version, as the repeat itself would have if it had been here. That was [not enough](fairlead-1-and-5-the-wrong-tries-were-paired.md).

**Test.** `LateRetryTest.anIncrementAfterARepeatCountsOnceButNotOneAfterAnotherEdit` failed without the fix. No random test sends repeats across a restore.

**Cost.** Such an increment reads the history twice, not once, and holds the device's own changes that its version lacks.
