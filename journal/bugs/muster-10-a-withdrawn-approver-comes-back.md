# muster-10: a withdrawn approver came back in silence

**Found** by the tester of people and sign-off. A ship's admin withdrew her at sea, and was removed ashore. She went on signing, and nobody was told.

**Cause.** A note that did not stand was dropped, which is the unsafe side for a withdrawal.

**Fix.** Such a withdrawal stops new signing, and `status` names the approver until an admin appoints or withdraws her. It voids no sign-off, or a thief could, as in [muster-20](muster-20-a-revoked-admin-appoints-approvers.md).

`approver remove` had two more silent ways to do nothing. It now saves the withdrawal at once, and fails for an admin, who can still sign.

**Test.** `SignOffTest.aWithdrawalThatFailsVoidsNothingButStopsSigningUntilAnAdminDecides` failed before.

**Cost.** A removed admin can stop an approver until she is appointed again.
