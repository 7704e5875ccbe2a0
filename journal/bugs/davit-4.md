# davit-4: an undo deleted a signed report

**Found** by a tester of the clients. A tablet undid its creation of a report that an approver had since signed. The report left the list, and was restored as `{}`.

**Cause.** Undoing a creation is refused if others have worked in the document, but that was judged by its value and files. Sign-offs and notes change neither.

**Fix.** An undo that ends in a deletion is refused if a sign-off or a note is not in the past of what it undoes.

**What failed.** Reading the sign-offs before every undo: two tests that count what an undo reads caught it. They are now read only for one that deletes.

**Test.** `UndoBesideOtherWorkTest.aCreationThatWasSignedOrCommentedOnIsNotUndone`, which failed before.
