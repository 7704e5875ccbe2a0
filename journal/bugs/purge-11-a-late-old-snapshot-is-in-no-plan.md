# purge-11: a late snapshot from 0.3.0 was in no plan

**Found** by the tester of erasure. Neither `status` nor the plan offered a follow-up for it.

**Cause.** `ErasedDocuments` took a snapshot's document from its header, which it cannot read in another version.

**Fix.** It then matches the topic. One that arrived under 0.4.0 still shows only in a plan that names its document.

**Test.** `ErasedRemainsTest.aLateSnapshotOfAnotherVersionAwaitsAFollowUp`.
