# A joiner's report went back to an older value, and was called saved

Status: fixed.

**Found** in a second reading of a tester's recorded load, `load-run.py`, with seed 415542868.

**Cause.** When only the history can tell which of a former member's edits stand, the report was read from the log alone. That had its beginning, from a download that broke off.

**Fix.** Such a report does not show at all, and says why, until the log has every bundle that came ahead. That is decided in `Documents.show`, which reads, statuses and queries share.

**Test.** `HoldingStoriesTest.aReportThatWaitsForTheHistoryDoesNotGoBackToAnOlderValue`, which failed without the fix.

**Cost.** The older value cannot be read meanwhile. It could not be edited before either.
