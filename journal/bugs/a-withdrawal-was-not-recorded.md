# A withdrawal was not recorded while the appointment was absent

**Found** as a lead beside [shackle-2](shackle-2-a-grant-was-not-recorded.md), not by its fixer.

**How it showed.** A mate appointed Ben at sea. Head office ran `approver remove`, and was told that he is no approver. Once the two had synced, he could sign.

**Cause.** `Approvals.set` recorded a withdrawal only if it knew of an appointment to end.

**Fix.** It always records one. The admin's own earlier withdrawal would not do, since the absent appointment may follow it.

**Test.** `SignOffTest.aWithdrawalEndsAnAppointmentThatItsAdminHasNotHeardOf`. Both cases failed without the fix.

**Cost.** A note of 2 KiB for each repeat of the command, which is now always refused while the space is not all here.
