# drydock-3: an erasure misses the packs of a drained node

Status: open. No fix was built.

**Found** by the tester of the operator's tools. The only node with buckets moved a photo out, and was drained. After the erasure both buckets still had the pack.

**Cause.** Only a partition's replicas hear of its erasures, and none of them has buckets. They queue the deletion, and carry it out once they are given buckets.

| Option | Verdict, by reading |
| --- | --- |
| Have the leaver delete its packs | Backups name them. |
| Have replicas pass the deletion to any node with buckets | It needs a new request between nodes, and that node cannot tell which parts other items still need. |
| Move nothing out until every node has the buckets | It prevents most cases, but ends trials on one node. |

A run on real processes confirmed that the packs go once one replica is given the buckets.
The simulation can show the bug too. In seeds from 500,000,000 that erase, new nodes have no buckets. Since the fixes of keel-5 and keel-6 shifted their timing, 500000003 erases a photo after its last replica with buckets has left. `SimulationTest` expects that failure of that seed.

Passing the deletion on is what is left to try. A replica without buckets queues every erased header, so it must first learn which nodes have any, or every cluster without a cold tier would ask for ever.
