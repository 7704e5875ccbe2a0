# chisel-11: Ctrl-Z passes the lock of a signed report

**Found by** the tester of imports, forms and the app.

**How it showed.** With the caret in the notes when a sign-off came, Ctrl-Z erased the signed port.

**Cause.** Undo followed the form, which stays open for the field with the caret.

**Fix.** See [screen-15](screen-15-the-lock-of-a-signed-report-is-passed.md).

**Test.** `TypingTogetherTest.theCaretInASignedReportLeavesUndoLocked`.
