# A node that copied past a flipped bit kept a bundle without its chunks

Status: fixed.

The tester of server disks flipped a bit in an index part on one node, and rebuilt another. The new node mended the index part, had none
of the chunks, and its scrub found nothing. The cause and the fix are those of [the missing photo](disks-1-photo-missing-after-one-flipped-bit.md).

For nodes that are already hollow, the scrub now marks a bundle's absent parts as damaged. It leaves an access record's absent sheets
alone, since a relayed record may rightly have none. A store that 0.2.0 scrubbed begins a fresh pass as soon as its scrub starts, ten
minutes after the node, and not up to a week later. That pass is the cost.

Tests: `DamageSweepTest.eachKindOfObjectRotsOnEachReplicaInTurn`, and `ScrubTest.theAbsentChunksOfABundleAreMarkedButNotTheSheetsOfARecord`.
