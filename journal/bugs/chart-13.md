# chart-13: an interrupted `backup confirm` cannot be run again

Status: fixed.

**Found** by a tester, with `chart-13-an-interrupted-confirm-cannot-be-run-again.py`. It is killed once its first founder has the new keys. Run again, it says that two running nodes did not answer, and offers to give them up.

**Cause.** It had overwritten the charters of the operator's folder and of its own node, which alone named the others' certificates.

**Fix.** Before it changes anything it keeps the charters by which it found the founders, in `confirming/` in its node's folder, and asks by those too. It deletes them once all are back. Letting its own node join last would need no such folder, but would still lose the nodes that only the operator's former charter led to.

**Test.** `ConfirmationTest.oneThatBreaksOffAfterItsFirstFounderFindsTheOthersAgain`.

**Cost.** One more folder while the command runs. It must be run again on the same host.
