# screen-7: A disputed field shows a figure that nobody wrote

**Found by** the tester of the app.

**How it showed.** Corrections of "12 mm" to 9 and to 8 showed as "98 mm" until someone chose.

**Cause.** The field showed the merge of the characters.

**Fix.** It shows "[to decide: 9 | 8] mm", also on paper. Keys must edit the merge, so that shows while the field has the caret,
over a line that calls it a mix and gives the wordings.

**Test.** `ConflictsPageTest.aDisputedFigureShowsAsItsAuthorsWroteItUntilItIsEdited`.

**Left.** The stored value is still the merge, so programs must look at the conflicts.
