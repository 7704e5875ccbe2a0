# plumbline-3: a late disk beside a dead node refuses the vouch

Status: fixed.

**Found** by a tester, with `plumbline-3-a-late-disk-beside-a-dead-node-refuses-the-vouch.py`. One of three nodes is dead and fenced. After a power cut one disk is mounted 15 s late. Its node has made an empty store that nobody can fill, and its own store now counts as a backup.

**Cause.** `Dependents` let a node give its store up beside a fence if the third replica was merely current. Catching up needs that one to be in sync.

**Fix.** It asks what `AbsentPeer` asks: the third replica must say that it is in sync. My first try demanded that it votes too, and `LostVotersTest` then hung: a restarted process votes only once a peer answers, and a node without a store answers none. So one that its mark proves, and that was in sync, counts.

**Test.** `DependentsTest.itWaitsForOneThatIsFencedUntilTheThirdIsInSyncAndNotForOneThatIsLost`.

**Cost.** The empty store could not have voted there. But the node now stays out of its other partitions too, as it always did beside a dead node that is not fenced.
