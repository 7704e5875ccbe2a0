# purge-11: a late snapshot from 0.3.0 was in no plan

**Found** by the tester of erasure. Neither `status` nor the plan offered a follow-up for it.

**Cause.** `ErasedDocuments` took a snapshot's document from its header, which it cannot read in another version.

**Fix.** It then matches the topic.

That left those that had arrived under 0.4.0, as a later tester showed with the real programs: the plan said that there was nothing to erase. So the first plan or status now looks at every
erased document, once. Looking each time would need no row, but `status` would then read the records of every space.

**Test.** `ErasedRemainsTest.aLateSnapshotOfAnotherVersionAwaitsAFollowUp`, and the one after it.
