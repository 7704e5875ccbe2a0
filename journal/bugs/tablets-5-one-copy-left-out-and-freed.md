# TABLETS-5: work from one server was not counted, was left out of files, and could be freed

Status: fixed.

The tester of tablets found it. With two nodes down, a tablet got a shipmate's report from the third. `doc status` said
`on_device`, but `status` did not count it, `file write` left it out, and `space unfollow --free` deleted it.

Those three asked only the outbox, and an item from the cluster has no entry there. They now ask `Saved`; see [record-5](record-5-one-copy-called-saved.md), also for the cost.
A courier's receipts can save such an item too.

## The same mistake in the background sync

The tester of the cluster under load suspected that a background sync stays `UP_TO_DATE` after a push from the only replica that
has the edit. It did: nothing counted a pushed edit, and the next sync was 25 s or more away. The phase is now `SYNCING` while
anything is unsaved, and a sync follows a push. It waits 500 ms, or five times as long as the last sync took, up to 5 s. That lets
a run of pushes share it, and keeps readers' leases from holding up writers for long on a slow link. So a device that only
watches a shipmate type now runs up to two small syncs a second, where it ran one in 25 s.

## Tests

`SavedStoriesTest.oneCopyIsCountedWrittenToFilesAndNotFreed`, the two tests of pushes in `BackgroundStoriesTest`, and
`SavedPropertyTest`. All fail at f9c3d0b0.
