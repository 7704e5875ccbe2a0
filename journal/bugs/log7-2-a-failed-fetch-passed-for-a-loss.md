# log7-2: a failed fetch passed for a possible loss

Status: fixed.

**Found** by a tester's recorded load, and shown by `log7-2-a-newcomer-warns-that-an-honest-host-lost-edits.py`. A newcomer's saved report turned unsaved, with a warning that the host may have lost edits. It was one cause of quoin-2.

**Cause.** `IN_DOUBT` meant both "its news could not be had" and "it may be lost". Silence and one lagging replica led there too.

**Fix.** Those now make a document *stale*: it stays saved, warns that it may lack edits, is listed again, and bars freeing. `Denials` doubts it only if two replicas say that they lack it.

A load's open alarm, a false "the host lacks saved work" in a crowd, fits a second fault, which was read and not reproduced: a listing was held against bundles that another fetch had brought since it was asked. It now denies only what was known then.

**Test.** `SavedByAnyRoadTest.aFetchThatFailsLeavesAReportSavedAndStale`. The simulation's `StatusClaims` demands of every read that saved stays saved.

**Cost.** None. The stale document is fetched by the next sync, not by the same one.
