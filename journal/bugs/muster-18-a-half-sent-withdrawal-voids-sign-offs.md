# muster-18: a half-sent withdrawal voided saved sign-offs

**Found** by the tester of people and sign-off. The withdrawal came ashore without its approver's newest bundle, and all her reports showed as `withdrawn`.

**Cause.** It named only that bundle, and `Approvals` had a weaker copy of a removal's tracing.

**Fix.** It names what a removal would, back to a saved bundle, and `KeptMarks` traces both. Where it cannot be traced, as with one by 0.4.0, the state is `unknown` and nothing is issued.

**Test.** `SignOffTest.aWithdrawalKeepsASignOffWhereItsApproversLaterWorkHasNotCome` failed before.

**Cost.** A withdrawal that names more than about 55 unsaved bundles is longer than an appointment, so the host can tell it from one. It still cannot tell whose it is.
