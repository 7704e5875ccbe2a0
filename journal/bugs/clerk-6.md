# A resent sign-off ended a return that its signer never saw

**Found** by a tester, with the script `clerk-6-a-resent-sign-off-ends-a-return-that-its-signer-never-saw.py`.

**How it showed.** A call was sent again after a sync had brought another approver's return. It signed again, and the report left the queue.

**Cause.** A repeat skipped the check of what was seen, and then went on to sign, because the review was open.

**Fix.** A repeat returns the sign-off that it repeats, and writes nothing. The exception in the check is gone.

**Test.** `ReviewTest.aResentSignOffEndsNoReturnThatCameMeanwhile` failed without the fix.

**Cost.** None.
