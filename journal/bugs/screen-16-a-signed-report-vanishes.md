# screen-16: A signed report vanishes after an offline deletion

**Found by** the tester of the app.

**How it showed.** One tablet signed a report that another deleted as a draft. It left the list with no notice.

**Cause.** A sign-off is a mark, and the search for edits that a deletion missed passed over all marks.

**Fix.** There a sign-off counts as an edit, so the deletion has a conflict. No value changes.

**Test.** `SignOffTest.aDeletionThatMissedASignOffIsAConflictUntilItIsDecided`.

**Cost.** Such deletions from before the upgrade are named too, until someone decides.
