# Crossed undos showed an undone value until an author had synced twice more

Status: fixed.

**Found by** the project's own record; the tester of known bugs wrote its scripts. 12 was overwritten with 11 and with 10, and both
authors undid that at sea. After each had synced and was up to date, the office read an undone value. In the second script the
office saw a finding 2, 0, 1, 2, 1 and 1 times after its syncs, by that tester's count.

**Cause.** Only an undo's author wrote the correction, after its sync had ended, so it went out with the next one, if there was one.
Other devices could not tell that one was due.

**Fix.**

- A sync with the cluster now syncs again, up to three times, when it has written a correction.
- Every device knows that a document is crossed ([documents-4](documents-4-undos-never-completed-after-snapshot.md)). Listing its
  conflicts then merges the intended document, and each place that differs is a conflict that offers the intended value
  (`Discrepancies`). So a reader has the right value or a conflict, with no author's help.
- Whoever edits a crossed document also corrects it after its next sync.

**What I decided against.** Showing the intended value itself. Every edit would then have to write the correction first, also at a
version that its author saw earlier, and indexes and fetched snapshots would need a second kind of value. Having every device correct
on arrival would give unsent work to devices that only read.

**The loosened check.** `UndoModelTest` had stopped removing an element that shows twice. It does so again, and expects the element
to stay. After every step it now also demands the model's value, shown or offered.

**Cost.** One more round of a sync that crosses an undo. While a document is crossed, listing its conflicts after a change reads its
whole history. A device whose heap cannot hold that still shows the plain merge with no such conflict.

**Tests.** `UndoBesideOtherWorkTest.aSyncSendsTheCorrectionThatItCalledFor` and `whoeverEditsACrossedDocumentCompletesIt`,
`TwinsTest.untilThenCrossedUndosAreAConflictThatOffersTheFirstValue`, `UndoModelTest`.
