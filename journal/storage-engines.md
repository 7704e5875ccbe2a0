# Tuning the two engines

## The problem

Reopening must stay under 3 s and 512 MB at any size, the history must fit in 130 bytes a change,
and the write path is on the way to every ack. MEASUREMENTS.md settled the engines, and showed that
RocksDB reopens in about 1 s with a 256 MB log and 7 s with the default. The rest was open.

The figures here come from one-off probes and from `bench restart`, on a 32-core AMD EPYC VM whose
load average was between 30 and 80. Byte counts are exact. Times may be off by a factor of two.

## RocksDB

The probe wrote rows shaped like the store's (a lookup, three index rows, and a body of 1.2 KB on
average) to 7,000 spaces in random order. These runs wrote 1.5 million bundles, 1,747 MB of bodies,
from one thread with a sync every 100.

| | CPU a bundle, µs | Written, MB | On disk, MB |
| --- | --: | --: | --: |
| **Bodies in blob files, log flushed at each sync** | 48 | 4,667 | 2,087 |
| Bodies in the tree | 55 | 9,841 | 2,028 |
| Log flushed at each write | 51 | 4,690 | 2,087 |

Blob files cost 39 bytes a bundle and halve the writes, already at 2 GB. They also keep a damaged
body out of compactions, which would stop on it. Flushing the log only at a sync saves little CPU,
but it makes SIGKILL really drop unsynced writes, so every kill test also tests when we sync.

| Log nearly full at | Reopening, ms |
| --- | --: |
| 64 MiB | 943 |
| **128 MiB** | 1,101 |
| 256 MiB | 3,246 |

**A wrong guess.** I first made waiting writers sleep instead of spin, to save CPU. Filling 300
million changes then stuck at about 21,000 bundles a second with cores idle. With four threads, no
syncs, and 200,000 bundles a run:

| Waiting writers | Bundles a second | CPU a bundle, µs |
| --- | --- | --- |
| Sleep | 21,900; 19,800 | 73; 96 |
| Sleep, and the leader inserts for all | 19,300; 20,000 | 48; 75 |
| Wait on a Java lock | 23,800; 24,400 | 52; 50 |
| **Spin briefly, RocksDB's default** | 55,900; 40,400; 28,700; 34,200 | 68; 71; 57; 66 |
| `unordered_write` | Did not finish in 15 s, in four runs; cause not found | |
| One thread alone | 37,300 | 33 |

Commit 71b1f06 went back to the default. Four shards are still little faster than one: the shared
log and memtables are the limit. One database for each shard is the next thing to try.

## SQLite

| Page | Bytes a change at 3 million, log included | Median edit, µs (two runs) |
| --- | --: | --- |
| 4 KiB | not run | 512; 709 |
| 8 KiB | 135.8 | 370; 396 |
| **16 KiB** | 131.8 | 427; 375 |
| 32 KiB | 131.6 | 406; 375 |

I started at 8 KiB, expecting larger pages to slow the commit of one edit. The fsync hides that,
while the slack at the end of each page of kilobyte rows does show.

Only the index table is `WITHOUT ROWID`, so that large rows stay out of the tree of keys. The file is
locked exclusively, which needs no shared-memory file and refuses a second process. A process can die
between writing a commit and fsyncing it, and SQLite would then show that commit to the next, which
could pass it on. So an open that finds a log checkpoints it first.

## Not done: sharing a bundle's first 96 bytes

Every bundle starts with its author, grant and epoch. Storing those once for each space would save
about 8 bytes a change, by arithmetic. It was not needed for the goal, and one damaged row would
then take all of an author's bundles with it.

## Native libraries

Both bindings unpack their library into the temporary folder at every start, and delete it only on a
clean exit. They are now unpacked once, into the user's cache. `EngineContract` kills a writer and
checks that its temporary folder is empty.
