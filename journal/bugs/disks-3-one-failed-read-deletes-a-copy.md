# One failed read made a node throw away a sound copy

Status: fixed.

The tester of server disks found it, with two scripts. In one, an edit was acked on two nodes, one lost its disk, and
exactly one `pread` failed on the other. In the second, each of three nodes had one failed read, and no byte changed.
Either way all three held the edit as damaged for ever, and no tablet that lacked it was up to date again. Both scripts
showed it again for me.

## Cause

`SpaceStore.markDamaged` and `markPartDamaged` deleted the body in the batch that wrote the mark, and repair asked only
peers. Asking a peer makes it read its copy, so a passing fault on shared storage spread to all three.

## Fix

A mark deletes nothing. A marked item reads as absent, so that wrong bytes are never served, until
`Holdings.mendFromOwnCopy` has read it again, and checked its id and signature. A marked part needs no signature, and
loses its mark at the first sound read. Every repair on a node, and every round of a device's sync, begins with the own copy.
The old body is deleted in the batch that stores its replacement.

I first meant to heal items inside `SpaceStore.body` too. That would not do: the cached rights, the held bundles and loaded
documents all learn of a mended item from `Holdings`' observers, and those cannot run in the middle of a read.

A damaged part now keeps its row, so its children stay known. Without the row, erasing a partition would have missed its body.

## The first 1,024

The same tester noted that repair saw only the first 1,024 damaged objects, so that the rest waited for ever if those could not be
mended. `Follower` and `LastRepairs` now go through all in pages. `Gaps` had the same limit, and past it would have signed for an item
with a hole in its past. It now reads all the marks of its own space. A device's repair has no limit.

## Cost

Damaged bytes take room until they are replaced. While a store has any mark, each read of an item costs up to two more lookups.

## Tests

`DamageStoriesTest.readsThatFailOnEveryReplicaForAWhileLoseNothing` and `unsentWorkThatCouldNotBeReadOnceStillGoesUp`.

Three older tests, in `LoadingTest` and `QueryModelTest`, made their damage by marking a sound body, which then deleted it. A device now mends such a mark when it opens.
They delete the body themselves, and check the same as before.
