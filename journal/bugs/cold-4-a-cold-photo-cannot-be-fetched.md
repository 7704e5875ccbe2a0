# cold-4: a cold photo could not be fetched on demand

Status: fixed. No release had it.

The check of the promises found that `doc attachment --fetch` failed with "no replica answered" while both buckets were up.

**Cause.** A node says that a part is pending once its bucket has taken 25 ms. A sync then asks again, but `Lookups` took that for the replica's last word. No test fetched a cold photo on demand.

**Fix.** `Lookups` asks that replica again every 100 ms, as often as a sync does, and within the caller's timeout.

**Test.** `ColdStoriesTest.aFetchOnDemandWaitsForTheBuckets` failed before.
