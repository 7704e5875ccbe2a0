# holds-7: a fetched document fell back on its older version without a word

Status: fixed.

The tester of holds and snapshots saw it once, and left it as a lead. A tablet fetched a report, some member was removed, and the tablet synced only its grants. The report then showed as before the fetch, with no warning.

**Cause.** A fetched version may contain edits that the removal holds, so it must not show. It was deleted, and with it the knowledge that the document lacks something.

**Fix.** It is kept but not shown, and reads, queries and exports warn until its bundles are stored or it is fetched again. Showing it without the held edits takes the history, which is what the tablet lacks.

**Cost.** Until then each read decodes it, and `export` exits with 1.

**Test.** `SnapshotsTest.aFetchedVersionThatARemovalOutdatesIsMissedUntilTheNextSync`. I saw it fail without the fix.
