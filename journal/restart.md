# Measuring a restart

## The problem

A store of 300 million changes should give its first right answer within 3 s and 512 MB of a kill,
with no work merely put off, and take at most 130 bytes a change. MEASUREMENTS.md shows the failure
to avoid: MindooDB 0.0.53 opened 300,000 entries in 74 s
([0.5.8 has mended that](mindoodb-limits.md#measured-again-at-058)). [docs/internals/storage.md](../docs/internals/storage.md) has the
results. This page has how the benchmark came to be what it is, and what it found.

## Choices

- **The kill lands in a real sync.** Killing a bulk loader would leave the log at whatever size it
  happened to have. Instead the last 17 ships' history is held back and uploaded by a device, and the
  node dies at 90% of it, with its log nearly full. The other 10% is what it must catch up on.
- **Three stores in the room of one.** Catch-up needs two peers, and three stores of 36 GB did not
  fit. The peers get hard links to the first node's table and blob files.
- **Only that store goes cold.** `dd iflag=nocache` drops one file's pages, needs no root, and leaves
  the rest of a shared machine alone.
- **Answers are checked against the draws.** The expected counter is summed from the workload's
  edits, without the merge code.

## What it found

- **Put-off work grows with spaces, not changes.** The archive opened at once at every size, but its
  first sync took 1.5, 2.6 and 16.3 s at 70, 700 and 7,000 spaces, with a peak of 608 MB (commit
  2a7ba2f). A store of only 10 million changes in 7,000 spaces took 15.4 s, which cleared the size of
  the store. [device-sync-cost.md](device-sync-cost.md) has the cause and the fix, b335b6b. The
  machine was also less busy for the run after it.
- **RocksDB's writers slept when they should have spun, and SQLite's pages were too small.** See
  [storage-engines.md](storage-engines.md). The server's rows at 30 and 300 million changes were
  measured before the first of those fixes, 71b1f06.
- **Starting the JVM and replaying the log are the whole of a server's wait.** On an empty store, a
  node listened after 1.20 s, and after 0.84 s from an archive of its classes (medians of five,
  alternating). Nodes now inherit the launcher's archive. A nearly full log adds about as much again.

## My mistakes

- The first version killed the archive when its sync reported 90% as stored. That report comes after
  the fsync, which by then covered everything: the next sync had nothing to fetch, and so the kill
  had not been in mid-write. It now counts items as they are written.
- The first read grew from 0.4 s to 2.6 s at 300 million changes, and I looked for a scan. At that
  size the history has ten long documents, and the one that is read is among them.

## Misses

- The server's store of 3 million changes takes 132.7 bytes a change, since its log holds a quarter
  of them.
- The server of 300 million changes answered at 208 MB, but reached 523 MB after catching up and
  serving a whole space.
- One-change bundles ran at 10 million, for want of time. About 100 million would have fitted.
- The device's margin under 130 bytes is 2%. Snapshots, and spaces that grow side by side, would
  probably use it up. Neither was measured.

## Again, with the segment log

| Changes | Commit | Cores | First answer, s | Peak, MB |
| --: | --- | --- | --: | --: |
| 20 million | 5b9fe65 | Shared, at a load of about 55 | **3.4** | 355 |
| 20 million | Soon after 4996c0e | 12 of its own | 1.9 | 342 |
| 100 million | The same | 12 of its own | 2.2 | 410 |

300 million changes need 51 GB free, which the machine did not have.

A node with nothing to replay listened after 1.1 to 2 s on the shared cores, so the store is not most of the wait. In a wall-clock profile
its main thread spent about half of its own time waiting for the lock of the compiler's queue, since [every method is compiled at its second call](optimizing-compiler.md).
A start took 1.6, 1.7 and 2.5 s of CPU, and 1.0 s three times with thresholds twenty times as high. Those flags were chosen for the storm, and were left.

RocksDB, the TLS library and the curve's tables were loaded one after another, in about 0.25 s. They now load on three threads (5b9fe65). The gain was
lost in the noise: 1.2, 1.7, 2.0 and 2.6 s before, and 1.6, 1.6, 1.6 and 2.1 s after.

## The servers of 0.1

These runs kept bodies in RocksDB's blob files. Times are in seconds, and [the benchmark's page](measurements/restart-and-rebuild.md) defines the columns.

| Changes | Bundles | First answer | Resident then, MB | Voting | Changes missed | First sync | First read | Peak, MB | Bytes a change |
| --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 3 million* | 287,293 | 2.1 | 225 | 6.5 | 102,985 | 0.4 | 1.0 | 420 | 132.7 |
| 30 million* | 2,871,886 | 1.7 | 209 | 5.9 | 112,426 | 0.5 | 1.1 | 380 | 121.4 |
| 10 million* | 10,000,000 | 2.2 | 214 | 8.1 | 26,439 | 1.3 | 9.2 | 424 | 541.0 |
