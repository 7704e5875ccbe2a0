# Rebuilding a node made a thief's late edit permanent

Status: fixed.

The tester of access gave a node an empty disk between a forged edit's arrival and the admin's sync. The removal kept the edit.

**Cause.** A replica that was catching up called everything early, and one such word was enough.

**Fix.** It notes that it cannot date those items, and has no say in them. The report suggested waiting for two that can. But with another node down, that
leaves the thief's records in effect for as long as the outage lasts. So all replicas within reach are heard, and an item is
late if one says so and none had it in time.

**The same mistake elsewhere.** Reading the query, I saw that a replica which simply *lacked* the item also counted as calling it early. That takes no
rebuild, only a node that lags. Where replicas disagree, the device now asks about those very items.

**Cost.** Up to one more round trip for each replica, when they disagree. Saved work can now be held if one node that acked it was rebuilt, the other is down, and the third
got it only after the revocation. It is then reported, and `space admit` brings it back.

**What remained.** The mark is not copied. Holding what no replica can date would hold all of a lost tablet's saved work after a move, so that is kept. A
replica also calls early whatever it copies before it has heard of the revocation. Nodes of 0.2.0 answer as before.

**Tests.** `RevocationRecoveryTest.aLateEditIsHeldByMembers…`, and `RevocationStoriesTest.aLateEditIsHeldAlthoughOneReplicaOfTheQuorumLacksIt`.

## The rest

Before it votes, a replica now asks its peers about each item of a revoked device that it has only copied, and keeps their word (`Redating`). An item is early if either had it in time.
I considered sending the mark with each copied item. But a lagging source calls saved work late, and two rebuilds from it would have held that work.

A replica whose list may be stale, because it has no [lease](k7-cut-off-node-serves-a-revoked-device.md), now stores no item at all. One that has only restarted dates as if it had been paused.

An item that no replica ever dated, as when all three are restored to before the revocation and already hold it, is still kept: nothing then tells it from saved work.

**Cost.** A rebuilt replica reads once more the log of each space that has a revoked member without a removal.

**Tests.** `RevocationStoriesTest.aLateEditIsHeldAndSavedWorkStaysAfterEveryReplicaWasRebuilt` and `aReplicaThatHasNotHeard…`. I saw both fail without the fix. The second
passed at first, because the deaf node happened to be the administrator's gateway.

## Demotions and suspensions

The tester of the new rules for thieves noted, from reading, that these were dated by log position with no such asking. It was real: a lagging replica and one rebuilt from it called saved work late. `Redating` now covers them.
I saw `LateWorkStoriesTest.aReplicaThatIsRebuiltFromALaggingOne…` fail without that.
