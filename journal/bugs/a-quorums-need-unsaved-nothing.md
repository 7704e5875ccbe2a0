# Work stayed saved though a quorum lacked it

Status: fixed. No release had it.

**Found** by `StoppedPartitionStoriesTest.theRestIsNotSyncedIfSavedWorkFallsInDoubtDuringTheWait`. A saved edit rotted on all three replicas, which then refused the edit after it. The sync still said that the rest was synced.

**Cause.** The fix for [one lagging replica](../one-answer-to-saved.md) kept as saved whatever a failed upload was asked for, however many replicas had asked.

**Fix.** It stays saved only if no quorum has asked for it.
