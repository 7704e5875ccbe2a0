# ledger-11: the history showed an author changing a value that they never saw

**Found** by the tester of the project's record. Two inspectors change `open` apart, and the history said that one changed the other's verdict.

**Cause.** `ValueHistory` compared each change with all that were listed before it.

**Fix.** It applies each change to the version of its own dependencies, and keeps a version for each recent branch.

**Test.** `OwnPastTest.theHistoryGivesTheValueThatEachAuthorReplaced`, a random history of three devices.

**Cost.** A history with branches must fit in memory, and is merged at least once for each branch.

**Left.** That version counts edits as held or admitted as they are now, not as they were for the author.
