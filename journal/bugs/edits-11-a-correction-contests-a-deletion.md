# edits-11: a correction contested a deletion that had seen every edit

Status: fixed.

**Found by** the tester of edits. The office deleted a report with a crossed undo, and was told that it was "deleted while edited", by itself.

**Cause.** Any change that no deleter saw counted as an edit, corrections too.

**Fix.** A change whose mark takes nothing back does not count. What it repeats is an edit or an undo, which counts for itself.

**Test.** `CrossedWorkTest.aCorrectionDoesNotContestADeletion`, seen to fail first.
