# quill-2: A null that arrives destroys the notes being typed

**Found by** the tester of the fix for [screen-1](screen-1-two-corrections-online-save-a-third.md), before its release.

**How it showed.** A program set the notes to null between two keys. " 7.null" was stored, and the conflict that offered the
sentence was gone.

**Cause.** Texts, lines and dates each had their own way to keep the user's version, with gaps of its own. A text had none for a
value that is no string.

**Fix.** One class, `Entry`, does it for all three, whatever the value is, and also if there is none.

**Test.** `TypingTogetherTest.notesThatAreSetToNullMeanwhileAreOfferedWhole`. Two more there try a missing text, and a date before
its first key.
