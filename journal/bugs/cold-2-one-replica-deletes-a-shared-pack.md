# cold-2: one replica deleted a pack for an erasure that was not saved

Status: fixed. No release had it.

Seed 407,310,191 of the simulation, at 7869bc31, reported that two sound replicas lacked an acked photo. The photo was cold on all three. Its document was erased, and the erasure reached node 0 alone,
since the uploads to one peer were lost and the other had an old map. At 5.3 s node 0 deleted the pack from both buckets.

## Cause

A replica carries out an erasure as soon as it has it. That is right for its own disk, since the other two copies stay until their replicas hear. But a pack stands for all three copies.
Had node 0 and the erasing device then been lost, the cluster would have kept the document for ever, with a photo that is gone and no record of why. Until then, a device that read from the other two
would have been told of damage. Only a photo that the recovery key had condemned was at risk.

## Options

| Option | Verdict |
| --- | --- |
| Have the check excuse a part once any replica has its erasure | The order was genuine, but an order with one copy can be lost. The check was right. |
| Wait until every replica has the erasure | One dead node would hold up all deletions until it was replaced. |
| **Wait until a quorum has it** | It is the rule for an ack, moves included. `ErasureQuorum` asks the peers for each erasure with an ordinary `Get`, once in each process, and only when a pack is due. |

`ColdStoriesTest.anErasureThatOnlyOneReplicaHasDeletesNoPack` failed before, and the story after it shows that a dead node delays nothing.

The new requests shift the seeds. Of the 250 from 407,310,000, none then broke P1, and three left an erased pack in a bucket. One is [cold-3](cold-3-a-lost-nodes-pack-outlives-an-erasure.md).
Seeds 407,310,030 and 407,310,143 passed before the shift. In both the whole cluster goes back to a backup after the pack is written, and no deletion is ever sent,
as in [cold-1](cold-1-an-erased-photo-stays-in-a-bucket.md). That is read from the order of events alone.
