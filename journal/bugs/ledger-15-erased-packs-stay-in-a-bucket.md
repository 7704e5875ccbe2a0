# ledger-15: erased packs could stay in a bucket for ever

**Found** by the tester of the known issues. By reading: a write that timed out may land after every replica has deleted the packs.

**Cause.** A replica looked under an erased header only until one look had succeeded.

**Fix.** `ErasureRounds` queues every erased header again once in each scrub period.

**Still open.** A header that a restore took, and that the erasing device never knew, is in no erasure. Its packs go once a device that has it syncs, and the follow-up is confirmed.
`ColdStoriesTest.anErasureStillMissesAPhotoThatARestoreTookBeforeItsAuthorHeardOfIt` shows both. No fix was built:

| Option | Verdict, by reading |
| --- | --- |
| Delete the packs of every header that the replica lacks | They may be another document's, and a later backup may name them. That would lose data. |
| Write an object for each header that names its document, and list those at an erasure | It is what is left to try. It would delete what the recovery key has not listed, and miss all packs written so far. |

**Cost.** Each replica lists both buckets once a period for each erased attachment.

**Test.** `ColdStoriesTest.aPackThatLandsAfterItsErasureGoesInTheNextRound`.
