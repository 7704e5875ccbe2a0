# muster-3: a listed approver could neither sign nor be appointed

**Found** by the tester of people and sign-off. She had been a reader for a while. `approver add` succeeded and did nothing.

**Cause.** The list accepted any current grant, such as the reader's. Signing asked of the new writer's grant.

**Fix.** Listing, appointing and signing all ask `Approvals.usable`, which takes the grant that the next edit would cite.

**Test.** `SignOffTest.anApproverWhoWasAReaderForAWhileCanBeAppointedAgain` failed before.
