# screen-5: A finding that is brought back twice stays doubled

**Found by** the tester of the app.

**How it showed.** Each copy had a card about "Finding 0", "removed by" someone who had removed nothing. *Keep* closed both cards,
and left both copies.

**Cause.** Copies of a row are conflicts of the kind `removed`, and the page worded them as removals.

**Fix.** A row that shows and may be removed is a copy. Its card says that it seems to be there twice, and offers "Keep both
copies" and "Remove this copy".

**Test.** `ConflictsPageTest.aFindingThatIsBroughtBackTwiceIsSaidToBeThereTwice`.

**Not taken.** One conflict for both copies. The choices already do the right thing, and programs rely on their kinds and ids.
