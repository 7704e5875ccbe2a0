# keel-6: an erasure missed the copy that a leaver kept

**Found** by the tester of handovers and the cold scrub, who also gave the cause. Both buckets had lost one photo, so a drained node kept the whole partition. A report that was erased later stayed on its disk.

**Cause.** Since [vault-1](vault-1.md) a `Leftover` may be kept for ever, and it took in nothing. It also counted its pointer to a lost pack as a copy, though the stayers had the same.

**Fix.** A kept copy asks the replicas for the erasures that it lacks (`LeftoverErasures`), and runs the same eraser. An erasure needs only its space's founding record, so nothing else is copied. That covers any reason for keeping, such as a dead replica.
A lost pack holds a leaver unless two replicas with the same buckets know it. Ignoring every lost pointer, as suggested, would bring vault-1 back when both buckets answer wrongly for a while.

**Test.** In `MoveStoriesTest`, `anErasureReachesTheCopiesThatLeaversKeep`, `anErasureReachesALeaverThatWaitsForADeadReplica` and `aLostPackKeepsALeaverUnlessTwoReplicasNameItToo` fail without the fix.

**Cost.** Three fields between nodes. A kept copy sends three questions every 4 s, and a replica of 0.4.0 answers them with no erasure. Like a replica, it takes none while its disk is full. A drain still waits while any replica lacks an object, and replicas still repeat their repair for each offer of a kept copy.
