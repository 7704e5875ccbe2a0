# drydock-3: an erasure missed the packs of a drained node

**Found** by the tester of the operator's tools. The only node with buckets moved a photo out, and was drained. After the erasure both buckets still had the pack. Seed 500000003 later showed the same.

**Cause.** Only a partition's replicas hear of its erasures, and none of them had buckets. They queued the deletion, and nobody carried it out.

**Fix.** A node with buckets offers them to each other node in turn (`BucketOffers`). A replica without any then runs the same `PackDeletion` as all others, and has that node list, read and delete for it (`Borrower`).
The replica decides, since only it knows which parts other items need. It keeps a pack whose parts it still holds, because a peer or a backup may name that pack.
It has no rows that say under which header a shared part lies, so an erasure now also queues every erased header that lost the same top part.

| Option | Verdict, by reading |
| --- | --- |
| Have the leaver delete its packs | Backups name them. |
| Move nothing out until every node has the buckets | It prevents most cases, but ends trials on one node. |
| Have replicas ask who has buckets | Every cluster without a cold tier would ask for ever. |

**Cost.** A node with buckets sends one small frame a second, and so has a link to every node. It deletes a pack on another node's word. Nodes of 0.4.0 refuse the offer.
Buckets that no node has any more are out of reach. Their deletions stay queued.

**Tests.** `MoveStoriesTest.replicasWithoutBucketsHaveADrainedNodeDeleteErasedPacks` and `ColdStoriesTest.replicasWithoutBucketsKeepASharedPackUntilItsLastDocumentIsErased`. `SimulationTest` excuses seed 500000003 no more.
