# ledger-11: the history showed an author changing a value that they never saw

**Found** by the tester of the project's record. Two inspectors change `open` apart, and the history said that one changed the other's verdict.

**Cause.** `ValueHistory` compared each change with all that were listed before it.

**Fix.** It applies each change to the version of its own dependencies, and keeps a version for each recent branch.

**Test.** `OwnPastTest.theHistoryGivesTheValueThatEachAuthorReplaced`, a random history of three devices.

**Cost.** A history with branches must fit in memory, and is merged at least once for each branch.

**Held work.** That version first counted edits as held or admitted as they are now. `HeldForAuthor` reads from each edit's `SeenMark` what was held for its author.
Increments, moves and insertions had no such mark, and now get one. The two other `theHistory` tests of `OwnPastTest` show it. A history in which an edit follows held work must fit in memory too.

**Still open** where nothing was recorded: those three kinds of edit up to 0.4.0, and unmarked edits up to 0.2.0. They are told against what is held now. `OwnPastTest` has the case, expected to fail. An edit's epoch could tell a part of that, and has not been tried.
