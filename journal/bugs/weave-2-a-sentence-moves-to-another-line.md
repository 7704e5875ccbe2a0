# weave-2: a sentence moved to a shipmate's new line

**Found** by the tester of texts; the find is not ours. The notes read `Tank 1: coated.` Apart, one adds ` Crack at frame 7.`, and another a new line, `Tank 2: clean.`
In one of the two orders, the crack was on tank 2's line, with no conflict.

**Cause.** New whole sentences merge quietly, and `SentenceRule` counted them without their white space, so it saw no lines.

**Fix.** `LineRule` demands that each new sentence shares a line with the neighbours that its author gave it. Otherwise there is a conflict, which also offers the other order.
That covers a sentence put before a line too, and the merge of admitted work, which shares the rule.

Reordering the characters instead would have changed the value of versions that are already signed.

**Wrong guess.** The other order was at first offered in every conflict, where it made `17499 mm` of three figures. `TextConflictTest` caught that.

**Test.** `SentenceBoundsTest.aSentenceStaysOnItsLineOrAConflictOffersThat`.

**Cost.** As for [note-13](note-13-an-abbreviation-ends-a-sentence.md), an earlier merge can now show a conflict.
