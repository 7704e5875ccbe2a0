# restores-2 to restores-4: an old store counted as whole

**Found** as two leads by a reader of the fixes of [bollard-1](bollard-1-a-wipe-before-the-confirmation.md) and [ledger-25](ledger-25-losses-outside-the-assumptions.md). We found restores-3 by looking for the same mistake. All three showed on real processes.

| Bug | How it showed | Fix |
| --- | --- | --- |
| restores-2 | Of two replicas that had acked an edit, one died and one came back on an older `data/`. A revoked tablet erased the last copy. | A node says that its store is whole only once it has caught up. |
| restores-3 | Both came back on older stores, knew it, and voted unasked. A reader was "up to date" without the edit. | `RestoreRule` counts such a store as restored. |
| restores-4 | `cluster status` advised a vouch, which the old store refused. | A replica asks for a vouch by the test with which its node takes one. |

**Cause.** The node knew that its store had gone back, but only the vouch asked.

**Wrong guess.** Adding that knowledge to `isRestoringIn` is not enough, since a node whose whole disk went back has none.
Three nodes do not show restores-2, since none of them then answers the tablet. It takes a fourth as gateway.

**Tests.** In `DoubleLossStoriesTest`, these failed without the fixes: the case `stale` of `aRevokedTabletKeepsWhatOnlyTheTwoHadAcked`, `aStoreThatIsKnownToBeOldCountsAsRestored` and `aStoreThatIsKnownToBeOldAsksForNoVouchAndCatchesUpByItself`.

**Cost.** Two stores of a partition that are old, or have lost fsynced rows, now wait for `backup confirm`. A wipe waits while two replicas of any partition are down or catching up.
