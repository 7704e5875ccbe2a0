# tiller-1: a document that 0.4.0 had fetched broke every query

**Found** by the tester of upgrades. After the upgrade, lists, feeds and queries of all spaces failed with "a snapshot is of an unknown version". In a freed space no sync ended that.

**Cause.** The merge's fixes raised the snapshots' version. Readers of published snapshots check it, but a stored preview keeps one too, and its reader did not.

**Fix.** `Preview.isCurrent` treats an upgrade like a removal: the preview stays but does not show, and the document and its space warn until it is fetched again or synced.
The other callers of `SnapshotHeader.of` filter by version first.

**Cost.** Such a document needs one more fetch. Reading the old snapshot was not chosen, since it was merged by the old rules.

**Test.** `EarlierPreviewTest`, for every earlier version. It failed before.
