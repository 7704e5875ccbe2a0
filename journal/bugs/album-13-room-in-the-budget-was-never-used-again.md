# Room in the budget was never used again

Status: fixed.

Found by an outside tester of attachments. A photo was left out for want of room, and did not come after the space that filled the budget was erased.

Only a new budget or policy, or freeing, had a sync look again. Erasing a space or a document now does too, by a note in the same write. It costs the next sync one look at the files that were left out.

Test: `StuckPhotoStoriesTest.theRoomOfAnErasedSpaceIsUsedAgain`.
