# fid-1: an increment and its undo amended a signed report

**Found** by the tester of the fix of stamp-8. 12.50 got +1 and -1, read 12.5, and was signed. After +3 and its undo it read 12.50.

**Cause.** `Counter.areUndone` took any correction in a sum of zero to mean that every increment was undone.

**Fix.** Each write's increments must have been corrected to zero; twins are one write. An undo now also corrects a change whose increments add up to nothing, since that alters the spelling too.

**Tests.** `UndoneIncrementTest.anUndoLeavesTheSpellingThatItsIncrementsFound`, over 200 seeds, and `TwinsTest.undoingEitherTwinRestoresTheSpelling`.

**Cost.** None. Earlier releases made no corrections, so their values stay.
