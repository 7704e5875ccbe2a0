# documents-5: a fetched document hid the edits that a shipmate brought

Status: fixed.

The tester of documents found it. A tablet fetched a long document and sailed. A shipmate gave it the whole history but for the office's last edit, and
an edit of its own. The tablet went on showing the snapshot and the fetched tail.

A preview stood until every bundle that it awaited was stored, and showed nothing from the store. Now, once the snapshot's frontier is stored, it
shows the device's own state with the tail on top, as a fetch without a snapshot always did. It stays read-only, since an edit would depend on bundles
that are not stored.

If the shipmate lacks some of what the snapshot covers, its edit forks before the snapshot. The two cannot be merged without the history.

- To merge the edit, the device must know whether the snapshot already covers it, and which of the snapshot's changes it saw. Only the snapshot's pages of change ids tell that. Two snapshots with the same
  root value can differ in just that, and need different answers.
- The pages are 3.3 MB for 100,000 changes, where the fetch is 51 KB and the whole history 5.0 MB ([snapshots](../measurements/long-documents.md)). Fetching them in case is two thirds of a full sync, which gives the right value
  anyway. At sea nobody has them.
- Showing the stored history instead hides the office's edits, which the tablet has already shown. Laying one value over the other would guess.

At first the document only warned that stored edits may not show. An inspector could not read them at all, which is hiding work.

Now it is a conflict. If the device carries a bundle of the document that is neither in the fetched tail nor by the snapshot's publisher, the stored version shows, as it does for the rest of the crew.
A warning names the edits' authors, and a conflict at the root offers the fetched version whole. The next sync merges them, so nobody has to choose.
The device cannot tell an old bundle of a third writer from a new one, so a shipmate who is merely behind can raise the conflict too. Bundles that come from the cluster do not raise it, or every first sync would.

`SnapshotsTest.aFetchedDocumentShowsAShipmatesEditsOnceItHasWhatTheSnapshotCovers` and `aShipmatesEditFromBeforeTheSnapshotShowsAndTheFetchedVersionIsOffered` show the two cases.
