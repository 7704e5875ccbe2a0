# pages-7: two choices in one text garbled a word that both had kept

Status: fixed.

**Found** by the fuzzer of the tester of the newest merge fixes, as a lost word: `w18x w6x` had become `8w6x`. The history had undos, but needs none.

**Cause.** A choice spliced the shortest way from the text to the chosen version. That may erase a word which the version has, and make it again from like letters of the disputed words. A shipmate's choice erased those.

**Tried.** A random test of typing and choosing did not find it in 600 seeds, and was dropped for the tester's own words. Keeping the version's own characters, and comparing letters only between them, still gave `6w14x`.
Retyping whole words at the gap gave `w6x` twice, as the two choices typed it at different places.

**Fix.** `TextReview.choose` erases exactly the characters that the version lacks, and types each missing run where it was erased. Two such choices are then twins.

**After an undo.** The real text lacks the clash of a conflict that an undo brought back, so letters were still compared there: `w18x` became `w8x`, and no outcome was what its author chose. Such a choice now compares whole words, as a save does.
Two different choices may then clash, in a conflict that offers each whole; two equal ones that retype a word wait for a correction. Overwriting was no way out: see [app-8](app-8-settling-again-overwrites-a-text.md).
`TextConflictTest.afterAnUndoneChoiceWhatEachChoseShowsOrIsOffered` has that story.

**Test.** `TextConflictTest.aWordThatItsAuthorsChoiceKeptOutlivesAShipmatesChoice`, which I saw fail without the fix.
