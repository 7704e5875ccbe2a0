# quill-6: After Ctrl-Z, a date shows what is not stored

**Found by** the tester of the fix for [screen-1](screen-1-two-corrections-online-save-a-third.md), before its release.

**How it showed.** The field kept the month that was undone, under "Saved".

**Cause.** A date took the result of the user's own undo for a shipmate's entry.

**Fix.** That of [quill-2](quill-2-a-null-destroys-the-notes-being-typed.md).

**Test.** `OwnFormsTest.anUndoShowsInTheDateThatHasTheCaret`.
