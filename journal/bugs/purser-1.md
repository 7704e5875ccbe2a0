# purser-1

Status: open. `known-bugs/run purser-1` shows it.

**Found** by the tester of the fixes of rights. Saved work is held when an admin falls who gave its author another role than a second admin did.

**Cause.** `Rights.grantsLike` counts grants of other roles.
