# log7-3: saved reports turned unsaved when a shipmate brought the history

Status: fixed.

**Found** by a tester's recorded load, and shown by `log7-3-a-saved-report-turns-unsaved-when-the-history-comes.py`. It was one cause of quoin-2.

**Cause.** Each bundle entered the outbox, which overruled the quorum's listing.

**Fix.** An entry keeps the word of a listing that names it, and gets that of the receipts that follow. See [one answer to "is it saved?"](../one-answer-to-saved.md).

**Test.** `SavedByAnyRoadTest.aHistoryFromAShipmateLeavesSavedReportsSaved`.

**Cost.** None. The ids are still offered once.
