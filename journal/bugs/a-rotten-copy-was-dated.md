# A replica dated work by a rotten copy

Status: fixed.

**Found** by a simulation seed, in which a shard crashed with a `FormatException` while it was redating.

**Cause.** `Cutoffs.scan` parsed stored bodies without checking their ids. By reading, a flipped bit that still parses could also make a late bundle another author's, and so leave it off the list.

**Fix.** It reads through `VerifiedStore.item`, which marks the damage, and waits for the repair as it did for an unreadable body. That hashes up to 8 MB a page, which I did not time. A catch alone would have left the second case.

My first two stories passed without the fix, since the other replicas and the admin's own doubts covered the wrong answer. `LateWorkStoriesTest` now also demands that the rot be noticed. It does not reproduce the crash.
