# The segment as the log, after all

## The problem

[segments.md](segments.md) kept blob files, because index rows would stay in a segment for good and nothing would give
back a deleted body's room. The roofline study then put the gain at 4.3 ms of server CPU a device, out of a goal near 20
(its figure, not ours). So those two objections needed answers. All times below are from a 32-core VM at a load
average of 50 to 130, so differences under a fifth mean little.

## Rows that would stay for good

A history took 118.8 bytes a change, the limit is 130, and the earlier trial had rows add 14%.

| Option | Verdict |
| --- | --- |
| Rows in a second file | Argued only: two fsyncs before each ack. |
| Compress the rows | Argued only: they are mostly hashes. |
| Copy live bodies to the log's end, and update the index | Argued only: a lookup and a write for each body, racing with the shards. |
| **Rewrite a segment under its own number** | An address has an ordinal as well as an offset, and a packed file starts with a table of ordinals. The index is never touched. |

The same rewrite drops deleted bodies, with one segment of extra room. Its price is a second `pread` for a packed body,
and that a segment of small bodies is still written twice, though off the way to the ack. A segment of photos and large bundles is not.

## Keeping the index behind the log

With no log of its own, RocksDB may flush a row whose body is not yet on disk. We considered flushing only by hand, under
the write lock. But checkpoints and compactions flush too. So a listener fsyncs the log before any flush, and cancels
background work if it cannot. With that fsync taken out, `theIndexIsNeverFlushedAheadOfTheLog` fails.

Each batch carries its own position as a last row. A position for each segment would have been cheaper, but a replay that
started early and then met damage would have put old values over new ones.

The rows are encoded in RocksDB's own batch format. That makes one native call of what had been one for each row, and a replay parses nothing.
We did not measure that apart from the rest.

## What each step gained

One thread wrote what 2,000 devices cause on three replicas, straight to the engine and with the quick compiler: for each replica, 4 parts of 56 KB, 6 bundles
of 26 KB with 27 documents each, and 2 syncs. It then read 20,000 of the bodies. Three runs in turn:

| | Process CPU to write, ms a device | Reading, µs a MB |
| --- | --- | --- |
| Blob files | 11.5, 5.4, 6.8 | 1,792, 1,541, 1,622 |
| Segments (848ac28) | 5.3, 3.4, 4.5 | 810, 787, 824 |
| And one row for a bundle's documents | 3.3, 2.7, 3.9 | 805, 685, 836 |

In a profile of the last, 64% was the kernel's: filling the page cache, and waiting for the disk. The roofline for these rows is about 1.6 ms
for writing and 101 µs a MB for reading, so **neither was reached**. A read still makes an array, copies twice and computes a checksum.

A storm of 320 devices could not show the gain through the noise. Blob files took 55.5 and 42.2 ms of server CPU a device, and segments
44.4 and 43.1, in turn. Under a profiler on busier cores they took 63.4 and 46.9, and a later build with all the steps here 51.9. Samples inside RocksDB on the threads that
serve requests were 3,181, 1,626 and 1,949, set-up included.

### Rows for documents (88be59c)

| Option | Verdict |
| --- | --- |
| Make them from the bodies when first needed | Argued only: the first question would parse a whole space, and a damaged body would hide its documents. |
| Never sort them, and search each bundle's list | Argued only: fetching every document of a large space would be quadratic. |
| **A list for each bundle, and each question sorts 1,024 entries and searches the rest** | Kept. A space whose documents are fetched singly pays in the end what it paid before. The others never do. |

### The ring of sent bodies (e7b268c)

We expected to delete it. µs for each read of a warm body, three rounds:

| Body | No ring | Hit | Miss |
| --- | --- | --- | --- |
| 1.1 KB | 4.0, 3.6, 3.6 | 1.4, 1.3, 1.3 | 4.9, 4.2, 4.2 |
| 50 KB | 12.8, 13.4, 15.5 | 8.3, 8.7, 9.2 | 31.8, 24.0, 29.6 |

For small bodies it wins from a fifth of hits, and a device reads about 270 that many others read too. For large ones it needs three
quarters, and the roofline study's counts suggest half. So it keeps only small ones, in a third of the memory. That was not measured end to end.
Our first run had hits no quicker than misses, with keys so regular that we suspect they shared slots. These are scattered keys.

### Opening (dc984a7)

The engine alone, from a cold disk, with bundles of 1 KB to replay. Times are in ms.

| | Bundles | Three runs |
| --- | --: | --- |
| RocksDB's log | 40,000 | 771, 757, 1,517 |
| Segments | 40,000 | 588, 570, 684 |
| With a write buffer of 24 MiB nearly full | 70,000 | 977, 772, 783; later 685, 607, 595 |
| **With one of 12 MiB nearly full** | 35,000 | 261, 332, 356 |

`bench restart` at 20 million changes, one run each:

| | First answer, s | Peak, MB | Bytes a change | Filling, s |
| --- | --: | --: | --: | --: |
| Blob files | 2.4 | 354 | 117.8 | 84 |
| Segments | 2.7 | 366 | 116.6 | 50 |
| And the smaller buffer | 2.5 | 367 | 116.6 | 52 |

At 100 million the last build took 2.2 s, 406 MB and 117.3 bytes. Filling that took 10 minutes, at a low priority and a load
average of up to 130, with no write stall in RocksDB's log when we looked halfway. So the aim of 1 s was missed, and by the first table the replay is now a small part of what is left.

## Faults

- **A bad sector.** We served a store through a file system that gave EIO for one 4 KiB range of each file. Version 0.1 failed as a
  whole. Now one blob and two bodies of a segment were reported damaged, and the other 997 were read.
- **Blob files and the free room.** RocksDB's cut-off is a share of the files. It is now worked out from their sizes. With the old
  formula put back, its test fails.
- **Erasing a partition** read every body, so one damaged body would have failed it at each attempt. Nor did it ever lead to room being given back. We found both by reading.
- **A flipped bit.** `SYNCED` stays, since no log can tell rot from an end that was never written. It now also lets a replay keep a
  batch whose body has rotted. `GapFilter` is gone, as our rows are numbered. So a log that version 0.1 left torn is read once, by RocksDB's own rules.
- **A failed fsync** may leave pages that can be read but will never be written. Opening writes the unsynced tail again before it fsyncs.

## What we got wrong

The demo's view of a server copied a store's files without their folders, and so found no changes. Only its browser test noticed.
