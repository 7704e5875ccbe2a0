# drydock-3: an erasure misses the packs of a drained node

Status: open. No fix was built.

**Found** by the tester of the operator's tools. The only node with buckets moved a photo out, and was drained. After the erasure both buckets still had the pack.

**Cause.** Only a partition's replicas hear of its erasures, and none of them has buckets. They queue the deletion, and carry it out once they are given buckets.

| Option | Verdict, by reading |
| --- | --- |
| Have the leaver delete its packs | Backups name them. |
| Have replicas pass the deletion to any node with buckets | It needs a new request between nodes, and that node cannot tell which parts other items still need. |
| Move nothing out until every node has the buckets | It prevents most cases, but ends trials on one node. |
