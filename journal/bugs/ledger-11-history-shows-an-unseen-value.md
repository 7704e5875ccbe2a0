# ledger-11: the history showed an author changing a value that they never saw

**Found** by the tester of the project's record. Two inspectors change `open` apart, and the history said that one changed the other's verdict.

**Cause.** `ValueHistory` compared each change with all that were listed before it.

**Fix.** It applies each change to the version of its own dependencies, and keeps a version for each recent branch.

**Test.** `OwnPastTest.theHistoryGivesTheValueThatEachAuthorReplaced`, a random history of three devices.

**Cost.** A history with branches must fit in memory, and is merged at least once for each branch.

**Held work.** That version first counted edits as held or admitted as they are now. `HeldForAuthor` reads from each edit's `SeenMark` what was held for its author.
Increments, moves and insertions had no such mark, and now get one. The two other `theHistory` tests of `OwnPastTest` show it. A history in which an edit follows held work must fit in memory too.

**Where nothing was recorded,** as for those three kinds of edit up to 0.4.0, `UnrecordedHolds` reads the edit's epoch. Under the held work's own epoch, its author had not heard of the removal. Under one that follows the removal, they had.
Otherwise it cannot be told: an admission, for one, starts no epoch. The history then works the values out with and without the doubtful work, and gives only those that agree.

**An undo beside a rival figure** follows only its author's writes, so it was told as 198000 to 193000 where the tablet showed 198002 and 193002. Following the rival's increments would cancel them. The undo now names them in a mark, and the history adds them.
An undo by 0.4.0, or beside over 1,000 increments, has no such mark, and until 0.6.0 was told by the figures that it wrote. `UnnamedIncrements` now leaves its figures out.
A study that the project was given refused the undo beside so many, and saw no fix for 0.4.0's, which looks like any edit. But refusing takes an undo from the user and mends nothing that is stored.
And the old one need not be recognized, only suspected: it returns to a figure that its author had replaced, beside a concurrent increment under the same key. A plain edit that does the same loses its figures too.

**Tests.** `OwnPastTest.soItDoesIfAnEarlierReleaseMadeTheIncrementOrItGivesNoFigure`, and the random `soItDoesForIncrementsAndUndos`.

**Cost.** Some old edits are listed without their values. Such an undo is 14 bytes longer for each increment.
