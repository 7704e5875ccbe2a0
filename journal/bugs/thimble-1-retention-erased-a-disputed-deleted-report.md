# thimble-1: retention erased a deleted report whose year was disputed

**Found** by the tester of the fix of [files-4](files-4-retention-passes-over-deleted-reports.md), which brought it. Two devices set a report's year to 2019 and 2026 at once, and someone deletes it. A job for the years before 2020 erased it for good. Without the deletion it refused.

**Cause.** The list judges the value that would show. The guard asked for the document's conflicts, and a deleted document lists only a conflict about its deletion.

**Fix.** The guard also asks for the conflicts that a restore would show, as undo does.

**Test.** `ErasureApiTest.aDeletionHidesNoDisputeFromAPlan` failed before.

**Cost.** Such a document stops any list that gives its heads, also that of `doc list --deleted`, until it is restored and settled, struck out, or named without heads.
