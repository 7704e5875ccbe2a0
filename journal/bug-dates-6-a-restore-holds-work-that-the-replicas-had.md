# dates-6: a restore holds work that the replicas had called in time

Status: open. No fix has been tried.

A tester of the dates that travel found it. The account and the proposal are theirs, and the cause is from reading the code.

It is a gap in the fix of [thieves-4](bug-thieves-4-restore-holds-a-revoked-tablets-work.md), and the usual order for a writer who is not always online. 0.2.0 has it too.

**Cause.** What a device will speak for is fixed when it hears of the revocation. The replicas' later answer that the work came in time adds nothing to it.

**To try.** Add what they call early.

**Script.** `known-bugs/run dates-6`
