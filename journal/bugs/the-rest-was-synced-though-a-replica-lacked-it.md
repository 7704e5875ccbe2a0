# A sync called the rest synced, though a replica had asked for saved work

Status: fixed. No release had it.

**Found** by `StoppedPartitionStoriesTest.theRestIsNotSyncedIfSavedWorkFallsInDoubtDuringTheWait`. A saved edit rotted on its replicas. One refused the edit after it, and the link died.

**Cause.** The fix for [one lagging replica](../one-answer-to-saved.md) keeps such an edit saved until a quorum denies it. The sync's own claim had rested on its being unsaved.

**Fix.** The edit stays saved, but the sync claims nothing until a quorum has confirmed it.

**A wrong guess.** I first unsaved what a quorum asks for. Only one replica had answered, since another was stopped, so the test still failed.
