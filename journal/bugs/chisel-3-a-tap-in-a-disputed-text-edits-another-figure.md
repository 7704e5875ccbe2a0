# chisel-3: A tap in a disputed text edits another figure

**Found by** the tester of imports, forms and the app.

**How it showed.** A tap after "15" put the caret after "Frame 8".

**Cause.** The fix of [screen-7](screen-7-a-disputed-field-shows-a-figure-that-nobody-wrote.md) put in the shorter merge on focus, and the browser placed the caret afterwards.

**Fix.** The merge shows once the tap is over, and the selection is carried into it. A double tap selects the word of its first tap.

**Test.** `TypingTogetherTest.aCaretThatIsPutAmongChoicesStaysByItsLetter`.
