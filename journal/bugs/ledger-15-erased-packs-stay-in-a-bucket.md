# ledger-15: erased packs could stay in a bucket for ever

**Found** by the tester of the known issues. By reading: a write that timed out may land after every replica has deleted the packs.

**Cause.** A replica looked under an erased header only until one look had succeeded.

**Fix.** `ErasureRounds` queues every erased header again once in each scrub period.

**Cost.** Each replica lists both buckets once a period for each erased attachment and document.

**Test.** `ColdStoriesTest.aPackThatLandsAfterItsErasureGoesInTheNextRound`.

## A header that a restore took

If the erasing device never knew that header, it is in no erasure. Its packs stayed until a device that had it synced, which may be never.
Now a copy of the header, with its index parts, goes to the buckets before the packs, under its document's id. An erasure has each replica look there.

| What to do with a header that is found | Verdict |
| --- | --- |
| Delete the packs of every header that the replica lacks, with no copies | They may be another document's, and a later backup may name them. That would lose data. |
| Delete them, since the signature proves the document | It needs no follow-up. But a replica may only be lagging, and a salvage gives two documents the same parts. A race with an upload could then take a live photo's only copies. |
| Have the plan ask the cluster | A plan is made offline, and it would take a new request. |
| **Store the attachment again, as if a device had sent it late** | Nothing new reaches devices, and nothing goes that the recovery key has not listed. `status` asks for the follow-up. The bytes are on the nodes' disks until then. |

The last was built. The copy is encoded as a pack, so the routines that move, scrub, mend, list and delete did not change. The scrub writes one for what 0.5.0 has moved, within a period.
Nodes of 0.5.0 never look there, so it needs no format level. It doubles the requests for moving a photo of under 4 MiB.

**What is left.** These still need a device that has the attachment:

- A restore took the header before it had a copy, or when only some of its packs were written.
- None of the partition's replicas has buckets. A lender passes on no bytes.

If the author's grant was lost too, or neither bucket gives a sound copy, it waits for the next period.

**Test.** `ColdStoriesTest.aFollowUpListsThePhotosThatARestoreTookBeforeTheErasingDeviceHeardOfThem`, with seeded sizes, faults of a bucket, and restarts.
