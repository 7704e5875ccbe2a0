# marlin-3

Status: open. `known-bugs/run marlin-3` shows it.

**Found** by the tester of the merge's fixes. A sound 0.4.0 folder that was killed after a failed write asks for a salvage.

**Cause.** The fix of cleat-6: `LogFile.endsInsideAPage`.
