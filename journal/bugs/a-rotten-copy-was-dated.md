# A replica dated work by a rotten copy

Status: fixed.

**Found** by a simulation seed, in which a shard crashed with a `FormatException` while it was redating.

**Cause.** `Cutoffs.scan` parsed stored bodies without checking their ids. By reading, a flipped bit that still parses could also make a late bundle another author's, and so leave it off the list.

**Fix.** It reads through `VerifiedStore.item`, which marks the damage, and waits for the repair as it did for an unreadable body. That hashes up to 8 MB a page, which I did not time. A catch alone would have left the second case.

My first two stories passed without the fix, since the other replicas and the admin's own doubts covered the wrong answer. `LateWorkStoriesTest` now also demands that the rot be noticed. It does not reproduce the crash.

## The same elsewhere

Three more readers on a node parsed stored bodies unchecked. The rule is now that a node's answers rest on `SpaceStore.item`, which checks the id and marks the damage, so that it is repaired.

| Reader | What rot did |
| --- | --- |
| `FormerMember` | A removed device was not told of the admission of its work, and nothing was marked. |
| `SnapshotIndex.uncovered` | It refused with nothing marked. By reading, a flipped id in a header also makes a covered bundle count as uncovered, so that the search ends before one that really is. |
| `ResealSweep` | By reading, a listed bundle was passed over, or the sweep threw. |

`SilentRotTest` flips each byte of a bundle in turn, and failed for the first two. The third has no test of its own.
`ReceiptWalk` stays as it is: only devices run it, and their engine authenticates every body that it reads. `ItemBatch` reads a header only to guess what to send along, and its reader verifies all of that.
