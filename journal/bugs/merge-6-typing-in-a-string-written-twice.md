# merge-6: typing in a string that two wrote alike raised a needless conflict

Status: fixed.

**Found** by `ReversalTest` at seeds 9155 and 10663, while [merge-2](merge-2-remains-of-undo-and-text.md) was fixed. Two devices write `dent` to one field apart, which is no conflict. One types `ed`, and a conflict offered `dented` and `dent`.

**Cause.** A splice makes the shown write a text, and overwrites nothing. The equal write beside it is then a different value.

**Tried.** Letting the splice erase the equal string; merge-2's entry says what that broke.

**Fix.** The reader leaves out a rival that equals the string from which the text began, if everyone who edited the text had that rival. I had thought that an overwrite forgets those first characters, but it then ends the text's write too.
Where edits followed held work, having a change does not mean having seen it. So 0.3.0 kept the conflict in every document that was edited while any work was held. Now it stays only if that very rival was held (`ValueConflict.wasHeld`).

At first an undo wrote such a rival anew, and so made it a conflict again; `ReversalTest` showed that at seeds 783 and 2184.

**Test.** `TextConflictTest.typingInAStringThatTwoWroteAlikeIsAConflictOnlyIfTheTypistLackedOne`, which I saw fail without the fix. `OverwrittenTextTest.heldWorkElsewhereMakesNoConflictOfTypingInAStringThatTwoWroteAlike` fails on 0.3.0.
