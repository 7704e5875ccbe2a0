# purser-2

Status: open. `known-bugs/run purser-2` shows it.

**Found** by the tester of the fixes of rights. An approver's sign-off falls with the admin who made her an admin.

**Cause.** `Approvals.authority` then cites only that grant.
