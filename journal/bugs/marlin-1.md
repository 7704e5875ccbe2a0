# marlin-1

Status: open. `known-bugs/run marlin-1` shows it.

**Found** by the tester of the merge's fixes. Two equal increments with one `id` and different `seen` can count once.

**Cause.** The fix of signal-10: `Twins.writeOfNewest` compares depth, not dependencies.
