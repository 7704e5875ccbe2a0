# carried-saved: a shipmate called a removed device's work saved

Status: fixed.

**Found** by reading, as the rest of [rudder-5](rudder-5-a-removed-tablet-said-saved.md). It lasted until the same sync had read the removal, or for good if the link broke.

**Cause.** As [convoy-1](convoy-1-a-crews-courier-called-held-work-saved.md).

**Fix.** The same. A replica does not read items that are only offered, so for others' work that is acked by id the device needs all the records that the signers had. `Acks` keeps such receipts, and counts them after the round's read.

**Test.** `SavedByAnyRoadTest.aCarrierNeverCallsHeldWorkSaved`.

**Cost.** No round is added to a whole sync. A partial one that meets such a receipt becomes whole.
