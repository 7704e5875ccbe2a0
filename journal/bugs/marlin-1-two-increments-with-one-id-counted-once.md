# marlin-1: Two increments with one id counted once

Status: fixed, by [one change for every try](../one-change-for-every-try.md), which overrules what follows.

**Found by** the tester of the fixes on devices. Two windows branched from one version, and each added 1 with the same `id` but its own `seen`. Both were confirmed, and the count was 1. The fix of [cleat-3](cleat-3-more-rollbacks-leave-no-trace.md) caused it.

**Cause.** Twins need only the same depth, since what they follow may have been made twice too. The merge cannot tell that from two different edits.

**Fix.** The writer can, since it holds the other change. If a new increment would be the twin of one of another version, `Tries.passesForAnother` has it set apart by a second mark, which names its heads.
It is left a twin if its version has one of two tries of an earlier write, as when a restored device syncs in the middle of a queue.

**Rejected.** Comparing dependencies again would count an increment twice after an unnoticed rollback. Noting every write with an id in the merge would keep a hash for each keystroke.

**What is left.** Read from the code, not run: a caller that gives one id to such increments, and also sends writes again after a rollback, can still get a wrong count. I thought that no random id was affected, but [one was](gimbal-3-an-increment-after-a-repeat-counted-twice.md).

**Tests,** which failed before: `LateRetryTest.incrementsOfOtherVersionsAllCountThoughTheyHaveOneId` and `eachIdCountsOnceForEachVersionOfARandomTree`.

**Cost.** An increment with an id of a version that is not the present one reads the marks of the device's recent changes. One that is set apart reads the history, runs its function twice and is about 20 bytes longer.
