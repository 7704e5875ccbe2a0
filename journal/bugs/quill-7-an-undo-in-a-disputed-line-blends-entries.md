# quill-7: Ctrl-Z in a disputed line blends both entries

**Found by** the tester of the fix for [screen-1](screen-1-two-corrections-online-save-a-third.md). It is in 0.4.0 too.

**How it showed.** "Oslp" was typed and "Bergen" arrived. Ctrl-Z and "o" stored "oBergen", with no conflict.

**Cause.** Only a text refused an undo while it showed the user's own version. In a line, the shipmate's value took the field.

**Fix.** That of [quill-2](quill-2-a-null-destroys-the-notes-being-typed.md): lines and dates refuse it too, and say so.

**Test.** `TypingTogetherTest.anUndoDoesNotPutAShipmatesLineUnderTheCaret`.

**Not taken.** Undoing the "p" within the user's side, which the tester's script expected. Undo takes back no step that has a
conflict, so the script now demands the refusal, erases the "p", and judges as before.
