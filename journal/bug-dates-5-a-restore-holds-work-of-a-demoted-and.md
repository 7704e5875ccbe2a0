# dates-5: a restore holds work of a demoted and revoked tablet

Status: open. No fix has been tried.

A tester of the dates that travel found it. The account and the proposal are theirs, and the cause is from reading the code.

It is a gap in the fix of [thieves-4](bug-thieves-4-restore-holds-a-revoked-tablets-work.md); 0.2.0 has it too.

**Cause.** `LostWork.markFor` gives no mark if a device has two open cases, so nothing is admitted later.

**To try.** Mark each case, and admit what is spoken for in all.

**Script.** `known-bugs/run dates-5`
