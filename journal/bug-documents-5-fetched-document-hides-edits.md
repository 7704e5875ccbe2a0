# documents-5: a fetched document hid the edits that a shipmate brought

Status: partly fixed. They show once the device has all that the snapshot covers. Before that the document warns that stored edits may not show.

The tester of documents found it. A tablet fetched a long document and sailed. A shipmate gave it the whole history but for the office's last edit, and
an edit of its own. The tablet went on showing the snapshot and the fetched tail.

A preview stood until every bundle that it awaited was stored, and showed nothing from the store. Now, once the snapshot's frontier is stored, it
shows the device's own state with the tail on top, as a fetch without a snapshot always did. It stays read-only, since an edit would depend on bundles
that are not stored.

If the shipmate lacks some of what the snapshot covers, its edit forks before the snapshot. Merging that can need parts of the snapshot that were not
fetched, so we did not attempt it, and the warning says so.

`SnapshotsTest.aFetchedDocumentShowsAShipmatesEditsOnceItHasWhatTheSnapshotCovers` shows it.
