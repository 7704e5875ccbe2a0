# merge-5: a word's clash was forgotten after 64 more edits

Status: fixed.

**Found** in the code, while K30 was fixed. Typing a character and erasing it again 35 times did not show it; typing 70 did: `Thickness 149000... mm.`, with no conflict.

**Cause.** `TextReview` goes back from a word's last edits, a round at a time, to the first that clash. Each round sorted and searched all the word's edits, so the rounds were capped at 64.

**Fix.** `Rounds` sorts once and keeps the edits in chains, so a round costs by how many are concurrent. The search now ends only at an edit that settles the word, or after 64 *clashes*, when there is a conflict anyway.
Snapshots say whether a text has a conflict, so their version is now 4.

I expected `ThreeWay.MAX_WORD` to be a second cap of the same kind. The test types 300 characters before, between and after the clashing digits, and passes with that left alone.

**Test.** `TextConflictTest.noAmountOfTypingInABlendSettlesIt`. All seven cases were seen to fail on the old code.
