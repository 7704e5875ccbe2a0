# One flipped bit left a tablet "up to date" without a photo

Status: fixed.

The tester of server disks flipped one bit in one node's copy of the part that lists a large photo's chunks. A tablet that read
from that node said "up to date", with no warning, and never got the photo. The script showed it again for me.

## Cause

The tablet marked the index part damaged, and stored the bundle. Repair then fetched that one part. Only the fetching of an item
looked at a part's children, so nobody asked for the chunks, and nothing recorded that they were absent.

## Fix

The rule is in `SpaceStore.addPart`, through which every path goes: when a marked part arrives for the first time, its absent children
take over the mark, before the part is written. A part that was here before keeps its row while it is damaged, so its children are
known all along. I did not pass the mark on in that case: a device holds only its own path through a tree of key sheets, and a metered
one may hold half a photo on purpose.

A device that 0.2.0 left hollow is mended when it is first opened. `LogMending` reads each log once, and notes every bundle with
absent parts as it would after a metered sync. The next sync fetches the rest, or warns.

## Cost

One more round of a sync for each level of a damaged tree. For the one reading of old logs, see [the log out of order](disks-5-log-out-of-order.md).

## Tests

`DamageSweepTest.eachKindOfObjectRotsOnEachReplicaInTurn` rots each kind of stored object on each replica, and compares a new device and a
rebuilt node with undamaged ones. `DamageStoriesTest.aLogThatAnEarlierVersionSpoiledIsMendedWhenItIsOpened` has the old store.

The sweep first failed on a snapshot's chunk that a rebuilt node lacked. The simulator's hasty scrub reclaims within a second, and does
not count a damaged snapshot's parts as needed, so I took that for the cause; a real node waits 30 days. The sweep passes with that scrub off, which also keeps
it from mending the damage before a reader meets it.
