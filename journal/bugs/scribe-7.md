# A tablet could not sign a report with a long history

**Found** by a tester, with the script `scribe-7-a-tablet-cannot-sign-a-report-with-a-long-history.py`.

**How it showed.** With a heap of 128 MB, a report of 12 kB with 48 MB of history was refused as too large. 0.6.0 signed it.

**Cause.** To look for earlier forms and a second person, signing always loaded the whole history.

**Fix.** It reads the history a bundle at a time, and loads it only if `$form` has had two values. The search for a second person reads it in that way too. That alone left the script failing: having signed, `doc sign` asked which files the copy lacks, which rebuilds the version, and so reported a failure. It now succeeds, and warns that issuing needs more memory. Only the script shows this part.

**Test.** `TinyHeapTest.aReportThatNeverHadAnotherFormIsSignedWithoutItsHistoryInMemory` failed without the fix.

**Cost.** A report that has been moved still needs its history in memory, as issuing always has. The search for a second person holds the device's lock while it merges.
