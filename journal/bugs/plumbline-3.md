# plumbline-3: a late disk beside a dead node refuses the vouch

Status: fixed.

**Found** by a tester, with `plumbline-3-a-late-disk-beside-a-dead-node-refuses-the-vouch.py`. One of three nodes is dead and fenced. After a power cut one disk is mounted 15 s late. Its node has made an empty store that nobody can fill, and its own store now counts as a backup.

**Cause.** `Dependents` let a node give its store up beside a fence if the third replica was merely current. Catching up needs that one to be in sync.

**Fix.** It asks what `AbsentPeer` asks: the third replica must say that it is in sync.

**Test.** `DependentsTest.itWaitsForOneThatIsFencedUntilTheThirdIsInSyncAndNotForOneThatIsLost`.

**Cost.** None: the empty store could not have voted.
