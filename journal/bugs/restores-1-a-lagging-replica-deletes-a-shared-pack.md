# restores-1: a replica deleted a pack that another attachment needed

**Found** as a lead by a reader of [drydock-3](drydock-3-an-erasure-misses-a-drained-nodes-packs.md)'s fix, and shown in the simulation. There is no script, since no command has two documents name the same parts.

**How it showed.** A replica was down while a second header for a cold photo was acked. It resumed, and got the first header's erasure before it had caught up. It deleted the pack from both buckets, and no node had the bytes.

**Cause.** Each replica judged by its own store whether a pack is needed, though the buckets are shared. A replica that votes may lack acked items.
One that had the second header also deleted the pack if it had those parts on its own disk, which left one copy.

**Wrong guess.** The lead blamed replicas without buckets. Those with buckets did the same.

**Fix.** A peer counts toward an erasure's quorum only once the space has been pulled from it. A pack stays if the replica holds all its parts in any form.
The quorum is checked again just before each deletion, since a second erasure may have come while the buckets were asked.

**Tests.** `ColdStoriesTest.aReplicaThatMissedACopyDeletesNoPackThatItShares` and `aReplicaThatStillHasASharedPhotoOnItsDiskKeepsThePackForItsPeers` failed without it. The second check has no test of its own.

**Cost.** One pull from each peer, for each erasure and process. A replica whose disk is full deletes no packs for a new erasure, but its peers do.

**Left, by reading.** If a header names only some parts of an erased pack, the first replica copies those to its disk and deletes the pack. The others get them when a read or the scrub finds the pack gone. That takes a modified client.
