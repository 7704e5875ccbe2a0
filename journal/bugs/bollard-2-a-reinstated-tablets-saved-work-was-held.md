# bollard-2: the saved work that a reinstated tablet put back was held

**Found** by the tester of meetings and files. A restore lost Ben's saved report, and Ben was revoked and removed. Once reinstated, he put the report back, with its receipts, and it was held everywhere.

**Cause.** A removal that restored replicas have dated has a mark, which names the revocation's term. A reinstatement begins a new term, so `LostWork` no longer knew the mark.

**Fix.** The marks of past terms count too. Then the receipts must also be older than the removal, since those from after a reinstatement show no revocation either.
Without that, a second restore would have admitted what was written while the tablet was revoked.

**Test.** `WordForLostWorkStoriesTest.aReinstatedTabletsReceiptsKeepWhatWasSavedBeforeItsRemovalAndNothingElse` failed before.

**Cost.** Two records of proof in place of one.
