# logline-3: An admin's word was not recorded

**Found by** the tester of the core's record, with the cause. logline-4 is its mirror.

**How it showed.** A mate withdrew an approver, and head office did so too. Then the mate's removal arrived from sea, and the approver's later sign-off counted. With two appointments, a good sign-off became void.

**Cause.** `Approvals.set` recorded nothing if it was so already. That rested on a record which could still fall.

**Fix.** Only the admin's own record saves another. A seal cites the appointment that rests on the fewest admins.

**Test.** `SignOffTest.anAdminsWordDoesNotFallWithAnothersThatSaidTheSame`. Both cases failed without the fix.

**Cost.** One record for each admin who says the same.
