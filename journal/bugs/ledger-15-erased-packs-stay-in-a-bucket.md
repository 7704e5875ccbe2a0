# ledger-15: erased packs could stay in a bucket for ever

**Found** by the tester of the known issues. By reading: a write that timed out may land after every replica has deleted the packs.

**Cause.** A replica looked under an erased header only until one look had succeeded.

**Fix.** `ErasureRounds` queues every erased header again once in each scrub period.

**Still open.** A header that a restore took, and that the erasing device never knew, is in no erasure.

**Cost.** Each replica lists both buckets once a period for each erased attachment.

**Test.** `ColdStoriesTest.aPackThatLandsAfterItsErasureGoesInTheNextRound`.
