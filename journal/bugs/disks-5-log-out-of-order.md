# One flipped bit put a tablet's log out of order, for good

Status: fixed.

The tester of server disks flipped a bit in one node's copy of a document's first bundle. A tablet with a small heap then could never read that
100 KB document. The same cause made a tablet [accuse an honest snapshot](disks-6-honest-snapshot-accused.md), and made
[a removal drop saved edits](disks-7-removal-drops-saved-edits.md). All three scripts showed their bug again for me.

## Cause

So that the rest would sync, a device stored bundles whose need one replica could not supply. The need came from the next replica a
moment later, and lay after its followers. Replays, audits, removals, sync files and shipmates all assume that a log has needs first.

## What I considered

- *Give the missing item its place at once,* as a replica does. A placeholder has no topics, so every reader that remembers a position would pass it and
  miss it later. And with two missing bundles in a row, the device learns of the first only from the second, too late. Placing every id
  that a listing names would let a gateway plant damage that never heals.
- *Make every reader cope.* There are about ten, and the next one written would assume order again.

## Fix

1. What needs a missing item waits for another replica's copy. So damage on one server leaves no trace in the log.
2. Only when a whole round has failed to get the item are its followers stored. The hole is noted first (`LogOrder`), and no snapshot is audited or
   published in a space that has one.
3. When the item comes after all, `LogOrder.mend` moves it ahead of what needs it, in one write. Bodies stay under their old keys, so only small
   rows are rewritten. What replicas have listed and vouched for moves along. `LogMending` drops all else that names positions: local snapshots, verdicts, catalogs and the list of held bundles.
   A round that is under way ends, and its sync goes on with the next.
4. The same code reads each log of a store from 0.2.0 or before, once, when it is first opened.

My first version ended running syncs in the way that unfollowing a space does. The simulator did not mind, but a real `sync` then failed with "the spaces to follow changed".
`DamageTest`, on real nodes, showed it. It also showed that I gave up too early: with different bundles damaged on different replicas, the followers of the first counted as
failures too, and were done without in the second round. Only an item that no replica could supply counts now.

## Cost

- After a damaged bundle, a device may download what follows it once more from the next replica.
- The first opening after the upgrade reads every item once. I did not measure it on an archive of millions of bundles, where it will take minutes.
- After a move, the space's indexes are rebuilt.

## Tests

`DamageSweepTest.eachKindOfObjectRotsOnEachReplicaInTurn` checks the order of each new device's log, and `LogOrderTest` mends logs that arrive in random orders. In `DamageStoriesTest`:
`bundlesThatNoReplicaCanReadComeBackFromTheirAuthorAndTakeTheirPlaces` and `aLogThatAnEarlierVersionSpoiledIsMendedWhenItIsOpened`.
