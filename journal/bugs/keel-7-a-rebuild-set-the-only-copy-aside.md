# keel-7: a rebuild set the only copy aside

**Found** by the tester of handovers and the cold scrub, from reading. A script then showed it on real processes. A leaver with a damaged index set its store aside while the replicas lacked some of it, and its log told the operator to delete that folder.

**Cause.** `Rebuilding` asked only whether the other replicas of the node's own partitions vote. A leaver has none, and a replica that votes may lack objects.

**Fix.** It also applies `Endangered`, the rule for declaring a node lost or retiring it.

**Test.** `RebuildingTest`.

**Cost.** With its store closed, a node cannot tell what it has. So one object that nobody has stops its rebuild too. The log then says to move the store away by hand, and to keep it.
