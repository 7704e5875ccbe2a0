# mooring-7: the status still advised giving up a leaver whose buckets failed

**Found** by the tester of the latest fixes, who drained one node of three while both buckets were down.

**Cause.** The fix of [keel-8](keel-8-the-status-advised-giving-up-leavers.md) covered only a leaver that still has copies.

**Fix.** While any node's buckets fail, the status says so of a drained node that cannot leave, and advises keeping it. That costs nothing.

**Test.** `ClusterStatusTextTest.norOneThatHasHandedOverItsCopies`.
