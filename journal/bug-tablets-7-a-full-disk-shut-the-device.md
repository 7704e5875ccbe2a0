# A download that filled the disk shut the device

Status: partly fixed. A space that is too large, and holds unsaved work, still cannot be freed.

Found by the tester of tablets. After a space larger than the disk was synced, every command failed with "the
disk is full", also the one that frees a space.

It had three causes.

- Downloads never asked for room, and ate the reserve. `DownloadRoom` now stops syncs, peer syncs, fetched
  attachments and sync files there. It lets 256 KiB in regardless, so that removals and keys still arrive.
  The reserve was at most a tenth of the disk, which on a small one was less than SQLite's log. It is now at
  most half.
- Opening checkpointed the log, and failed if that did. It now fsyncs the log and opens.
- Freeing was one transaction that needed as much room as it freed. It now
  [goes in steps](bug-tablets-17-freeing-ran-out-of-memory.md).

The first version of the test failed, and showed what is left. A space that holds unsaved work of this device
is read in full even when unfollowed, since only such a read can cover that work. If that very space is too
large, it cannot be freed until room is made elsewhere. The device opens and reads meanwhile.

The tester's script waits for a write to fail for want of room, which no longer happens, so it gives no verdict.
Its replacement has the same disk and spaces, reads with no byte left, and checks that the room comes back.

Cost: a disk under 320 MB refuses edits sooner than it did.

Test: `FullDiskTest.aSpaceThatIsLargerThanTheDiskCanBeReadAndFreed`, on a real file system of 48 MB.
