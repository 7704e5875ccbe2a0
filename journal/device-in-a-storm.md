# A device's CPU in a storm

The goal was 0.8 of 96df573's CPU for each device in `port-dense.json`, and the aim 0.6. One pair of runs, side by
side, gave **143 ms against 188, or 0.76**. So the aim is missed.

All figures come from a shared 32-core VM at a load of 30 to 160, with async-profiler on the device process from
time 0. The same build differed by a quarter from run to run. Checking signatures did not change, so its row shows how
slow the machine was. The waits in these runs were tens of seconds and say nothing.

## Where it goes

In ms a device. The first two columns ran at the same time, on ten cores each. The last two ran 20 minutes apart, and
also differ by the [new parser](bundle-parser.md) and by changes to the protocol.

| | 96df573 | aeafcc9 | Before this work | bebd917 |
| --- | --: | --: | --: | --: |
| Checking signatures | 24.9 | 25.6 | 25.7 | 24.0 |
| Validating keys | 10.5 | 8.4 | 11.1 | 8.3 |
| Parsing and hashing what arrives | 8.9 | 7.9 | 10.3 | 7.9 |
| Parsing the outbox's items | 3.5 | 2.2 | 4.1 | 2.2 |
| The store, with its encryption | 27.9 | 22.3 | 35.8 | 26.3 |
| Taking a document's changes out of bundles | 4.2 | 1.6 | 5.1 | 2.3 |
| The two reads | 11.3 | 14.5 | 20.2 | 18.1 |
| Snapshot upkeep | 12.8 | 7.4 | 22.0 | 7.9 |
| The rest: sockets, TLS, the sync's logic, live devices | 27.1 | 23.5 | 35.7 | 30.5 |
| The collector | 33.2 | 9.1 | 36.5 | 8.6 |
| The compiler | 10.9 | 10.9 | 15.8 | 15.7 |
| **The report's figure**, which adds what was not sampled | **188** | **143** | 244 | 165 |

We expected SQLite and the keys to lead. The collector did, and documents cost as much as the store. The reads have
become dearer, since a snapshot now reviews its texts for conflicts.

## Each step alone

A fifth of that workload, with one step switched off, in three rounds. The figures are the rows that the step affects.

| Step | Row | With | Without |
| --- | --- | --- | --- |
| Make only the changes that are read (a3d5d5b) | Collector | 4.3, 8.9, 9.2 | 16.0, 23.3, 19.5 |
| | Taking changes out | 1.7, 1.7, 1.7 | 2.5, 3.6, 3.0 |
| Upkeep after eight samples, not four (c597681) | Upkeep | 6.8, 7.7, 8.5 | 16.4, 21.8, 21.4 |
| A closed link drops its listener (e7a8797) | Collector | 4.3, 8.9, 9.2 | 5.7, 10.1, 9.4 |

The reports' totals were 169, 181 and 210 with everything; 178, 242 and 192 without the first step; 181, 216 and 225
without the second; and 163, 187 and 199 without the third. The first and third ran on other cores than the rest.

- **Changes as objects.** Reading one document made an object of every change in each cached bundle, and kept them. Now the first
  eight readers of a bundle make only their own. This is most of the collector's gain. The simulator magnifies that, since hundreds of
  open devices share one heap; a tablet gains some megabytes of heap and less time.
- **Upkeep.** Four samples are about 1,000 changes, which is also the least that gets a snapshot. So chance had documents replayed
  and then not saved: about a fifth of the replaying, by calculation. **The rest of this gain is work put off**, for good if the
  document never reaches 2,000 changes. The price is that a first read may replay twice as many.
- **The listener.** TLS's finalizer kept a closed device alive for another collection. We took that for a main cause. It is worth about
  1 ms, within the noise, and only to the simulator.
- **Keys** (ea67a66) are remembered in one row. Here that saves only 2 ms, since so short a history has shown a device few of
  the authors whom it then meets. It was not measured with a long history.
- **The outbox** (4c4bb72) parsed an item up to three times, and now once. Counts in its row would not remove the last, since the
  listener is given the item and the hash is its check against damage. Its repeated scans cost under 0.5 ms, and stay.

## Writing a photo once

A throw-away program wrote to a new store through the device's engines, with fsync, and closed it. Thread CPU in ms, as medians. The
port sync is 45 bodies of 50 KB and 270 of 1.1 KB, with four index rows each, in three runs. The photos are 600 bodies of 50 KB, in one.

| | Port sync | Its wall time until durable | Photos | Their wall time until durable |
| --- | --- | --- | --: | --: |
| In SQLite | 16.0, 17.3, 16.6 | 19.2, 18.6, 18.0 | 114 | 146 |
| With 64 KiB pages | 14.4, 15.5, 14.6 | 17.3, 16.9, 16.4 | 93 | 128 |
| With `secure_delete = FAST` | 15.2, 15.9, 17.9 | 19.2, 18.8, 19.7 | 112 | 145 |
| **Large bodies in append-only files** (f5bc8ae) | 13.2, 13.2, 13.2 | 22.0, 20.4, 19.8 | 59 | 95 |
| The same, with no encryption at rest at all | 10.3, 10.7, 10.5 | 16.7, 15.2, 15.3 | 44 | 76 |

The roofline estimated a gain of 15 to 20 ms. It is 3.5, for 2 ms more until a small download is durable, and half the cost of a large one.
Larger pages would help only new stores, and make each small commit write more. The second encryption stays: a bundle's header shows its
author and epoch, and the tag is what finds damage.

Bodies are fsynced before their rows are passed on, not at the commit. Otherwise a failed fsync would need a rollback, which an
engine does not offer. To keep those fsyncs few, writes are gathered up to 2 MiB instead of 128 KiB.

**What we got wrong.** A change of passphrase first went row by row, and emptied the files when the disk ran short. On a disk of 120 MB with 87 used,
it failed. Rows lie in no order in the files, so every file stayed partly used. It now goes file by file (aeafcc9), and that case passes.

## A live edit

In 3,388 edits among 96 subscribed devices, an edit and its pushes cost all devices together 9.5 ms, without the compiler. Commits were 2.4 of
that, and signatures 1.1. The editor commits up to three times: the edit, its seal before it is sent, and the end of the sync. We removed none.

| Page | CPU of a small commit, ms | CPU of a port sync and three snapshots, ms |
| --- | --- | --- |
| **16 KiB** | 0.36, 0.53, 0.59 | 20.7, 19.4, 30.1 |
| 8 KiB | 0.29, 0.40, 0.56 | 18.1, 24.0, 30.9 |
| 4 KiB | 0.24, 0.33, 0.48 | 19.9, 31.6, 30.3 |

Smaller pages win for live edits, but not for the port sync, and take [more room](storage-engines.md#sqlite). The size stays.

## What is left

Signatures, keys and hashing are 42 of 133 sampled ms, and the simulator's compiler and collector 20. The rest is flat. The TLS handshake
(1.3 ms), opening (0.7) and closing (2.5, mostly SQLite's checkpoint) were too small to go after.

## A second look

At 0.70 of 96df573, we profiled a fifth of that workload again. Without the compiler and the collector it came to 132 ms
a device: signatures 23, keys 8, parsing and hashing 9, the store 27, replaying documents 16, their snapshots 11, and a flat rest.
Three small costs were plainly needless. The rows are ms a device, from two profiles before and one after, on a busy machine.

| Step | Row | Before | After |
| --- | --- | --: | --: |
| Sample a bundle's documents in the pass that checks it (810e990) | Sampling | 1.34, 1.01 | 0.09 |
| Keep the depths of applied changes in a list (2b203bf) | Finding a change's depth | 1.84, 1.79 | 0.75 |
| Remember nodes' keys like authors' (f77abf4) | Validating nodes' keys | 0.66, 0.46 | 0.15 |
| None, to show the noise | Checking signatures | 27.99, 25.38 | 25.08 |
| | Replaying, without depths | 18.09, 18.56 | 19.50 |

That is about 2.5 ms, or 2%, so **the aim of 0.6 is still missed**. The reports' totals say nothing (308 ms in the first run before,
353 after): the compiler alone took 87 and 127.

We expected needless commits and flushes, and traced every write of 320 devices. On average each made four commits in two syncs: the seal, one
at the end of each sync, and one on closing. It appended to its body files twice. Its write buffer was flushed 16 times, mostly by scans,
but all those writes together took 4.7 ms, and the large ones were of new rows. We left them.

What would reach the aim, and why none of it was built:

| Option | At most, ms | Against it |
| --- | --: | --- |
| Drop the test of a key's order | 8 | 96df573 makes it, so while both run there would be two rules for a valid signature. |
| A native verifier | Not measured | There must be one verifier everywhere, Android included. |
| Snapshot a document later | 11 | It only puts work off, to the next read. |
| Review a text's conflicts when asked, not at each snapshot | 3.5 | It changes what a snapshot holds. |
| Leave a bundle's topics unsorted, as servers do | 4 (estimated) | The first read would sort them. |
| Trust the outbox's stored items without hashing them | 2 | That is their last check before they leave the device. |
