# leadline-1: A first try that one replica alone had was made again

**Found by** the tester of the local API under load. An upload reached one node, which died. The tablet was restored, synced with the other two, and took the edit again. When the node returned, the row showed twice.

**Cause.** The refusal of [signal-10](signal-10-a-retry-counted-twice-after-a-restore.md) ended with a read of a quorum. That finds only what was acked.

**Fix.** It ends once the copy has read the space from every replica (`EveryReplica`). Each sync tries that once, in a round of its own, so no lease waits for it and a replica that fails stops nothing.
The next round uploads what one replica alone had.

**Wrong guess.** At first every replica had to serve the device. But a third replica learns of a new grant only after seconds, and until then it can have taken none of the device's changes.

**Tests.** `ResentEditStoriesTest`, with each node as the holder, and with a dead, a silent and a late replica. Those stories failed before.

**Cost.** While a replica is down, a copy refuses writes with an id whose version is from before the restore, and marks its versions' names. Other edits are taken, and syncs end up to date.
Until it has read them all, each of its syncs takes two more rounds, and up to 10 s more if a replica is reachable but silent. Folders that are no copies pay nothing.
