# purser-3

Status: open. `known-bugs/run purser-3` shows it.

**Found** by the tester of the fixes of rights. A device that a program adds and removes between two syncs can read the space.

**Cause.** The fix of ledger-14: the sync before the removal uploads the grant.
