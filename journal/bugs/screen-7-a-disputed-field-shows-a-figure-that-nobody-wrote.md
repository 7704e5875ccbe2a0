# screen-7: A disputed field shows a figure that nobody wrote

**Found by** the tester of the app.

**How it showed.** Corrections of "12 mm" to 9 and to 8 showed as "98 mm" until someone chose.

**Cause.** The field showed the merge of the characters.

**Fix.** It shows "[to decide: 9 | 8] mm", also on paper. Keys must edit the merge, so that shows while the field has the caret,
over a line that calls it a mix and gives the wordings.

**Test.** `ConflictsPageTest.aDisputedFigureShowsAsItsAuthorsWroteItUntilItIsEdited`.

**Status.** Replaced in 0.6.0: the field [shows what is stored](page-4-a-field-and-its-card-say-what-nobody-wrote.md).

**Left.** The stored value is still the merge, so programs must look at the conflicts.

**From format level 0.7** the sentence reads as one author left it, and equal corrections are no conflict: see [ledger7-6](ledger7-6-two-equal-corrections-make-a-third-figure.md).
