# A download that filled the disk shut the device

Status: fixed.

Found by the tester of tablets. After a space larger than the disk was synced, every command failed with "the
disk is full", also the one that frees a space.

It had three causes.

- Downloads never asked for room, and ate the reserve. `DownloadRoom` now stops syncs, peer syncs, fetched
  attachments and sync files there. It lets 256 KiB in regardless, so that removals and keys still arrive.
  The reserve was at most a tenth of the disk, which on a small one was less than SQLite's log. It is now at
  most half.
- Opening checkpointed the log, and failed if that did. It now fsyncs the log and opens.
- Freeing was one transaction that needed as much room as it freed. It now
  [goes in steps](tablets-17-freeing-ran-out-of-memory.md).

The first version of the test failed, and showed a fourth. A space with unsaved work of this device was read in full even when unfollowed, since only
a cursor lets a bundle leave the outbox. If that very space was too large, it could never be freed. Now acked bundles of an unfollowed space simply stay in the outbox, and
are offered on each new link, as in a space that the device has left. There, receipts are enough for freeing, and [K51](k51-loss-of-a-freed-space.md)'s check takes over. The space is read in full only
while a bundle gets no ack. `BehindStoriesTest` has two tests of this, which I saw fail without it. The second showed that the old way missed the host's loss of such work.

The first fix also stopped uploads: see [device-1](device-1-full-disk-stopped-the-upload.md).

The tester's script waits for a write to fail for want of room, which no longer happens, so it gives no verdict.
Its replacement has the same disk and spaces, reads with no byte left, and checks that the room comes back.

Cost: a disk under 320 MB refuses edits sooner than it did.

Test: `FullDiskTest.aSpaceThatIsLargerThanTheDiskCanBeReadAndFreed`, on a real file system of 48 MB.
