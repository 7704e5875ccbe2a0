# pages-7: two choices in one text garbled a word that both had kept

Status: fixed for the conflicts of the plain merge. One that an undo brought back is still settled by comparing letters.

**Found** by the fuzzer of the tester of the newest merge fixes, as a lost word: `w18x w6x` had become `8w6x`. The history had undos, but needs none.

**Cause.** A choice spliced the shortest way from the text to the chosen version. That may erase a word which the version has, and make it again from like letters of the disputed words. A shipmate's choice erased those.

**Tried.** A random test of typing and choosing did not find it in 600 seeds, and was dropped for the tester's own words. Keeping the version's own characters, and comparing letters only between them, still gave `6w14x`.
Retyping whole words at the gap gave `w6x` twice, as the two choices typed it at different places.

**Fix.** `TextReview.choose` erases exactly the characters that the version lacks, and types each missing run where it was erased. Two such choices are then twins.

**Test.** `TextConflictTest.aWordThatItsAuthorsChoiceKeptOutlivesAShipmatesChoice`, which I saw fail without the fix.
