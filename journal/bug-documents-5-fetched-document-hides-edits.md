# documents-5: a fetched document hid the edits that a shipmate brought

Status: partly fixed. They show once the device has all that the snapshot covers. Before that the document warns that stored edits may not show.

The tester of documents found it. A tablet fetched a long document and sailed. A shipmate gave it the whole history but for the office's last edit, and
an edit of its own. The tablet went on showing the snapshot and the fetched tail.

A preview stood until every bundle that it awaited was stored, and showed nothing from the store. Now, once the snapshot's frontier is stored, it
shows the device's own state with the tail on top, as a fetch without a snapshot always did. It stays read-only, since an edit would depend on bundles
that are not stored.

If the shipmate lacks some of what the snapshot covers, its edit forks before the snapshot. That part has no fix short of the history.

- To merge the edit, the device must know whether the snapshot already covers it, and which of the snapshot's changes it saw. Only the snapshot's pages of change ids tell that. Two snapshots with the same
  root value can differ in just that, and need different answers.
- The pages are 3.3 MB for 100,000 changes, where the fetch is 51 KB and the whole history 5.0 MB ([snapshots](../docs/snapshots.md#speed)). Fetching them in case is two thirds of a full sync, which gives the right value
  anyway. At sea nobody has them.
- Showing the stored history instead hides the office's edits, which the tablet has already shown. Laying one value over the other would guess.

So the document stays read-only, and every read and query says that stored edits may not show.

`SnapshotsTest.aFetchedDocumentShowsAShipmatesEditsOnceItHasWhatTheSnapshotCovers` shows it.
