# A busy node works in rounds

**Problem.** A wake-up, an fsync and a small packet each cost more than the frames in them. Three mechanisms each delayed one of those: `WritePace`, [paced fsyncs](paced-fsyncs.md)
and the gateway's `Replies`. A study, not my own, had saved 14 to 22 ms of 170 a device by reading only every 20 ms.

**Decision.** The reactor always goes in rounds: read all, handle all, one fsync, one write for each link. On a busy node a round lasted 10 ms; its length now [follows the devices' round trip](#how-long-a-round-is). The three mechanisms are gone.

| Question | Chosen | Rejected, by argument only |
| --- | --- | --- |
| When is a node busy? | When it has lately served eight devices | By its rate of frames or its CPU: one quick device would slow itself down, and share nothing |
| When does a round write? | After its fsync, if that takes under 3 ms | Before it: receipts would be a round late. Both times: twice the packets |
| Who fsyncs? | The disk's thread | The worker: a disk that hangs would stop the gateway |
| How long is a round? | 10 ms | 20 ms: a sync makes about fifteen hops, and a live device changes links after 40 ms of silence |

## What it gained by itself

`busy-small.json` with seed 318841, alternately, on a quiet 32-core machine. There was time for two pairs, not three. The runs reused one saved set-up, skipped the last restart and comparison, and had no other violation.

| For each device | Before | In rounds |
| --- | --- | --- |
| **Server CPU, ms** | 218, 224 | **196, 192** |
| Fsyncs | 29, 36 | 23, 26 |
| Socket writes | 708, 775 | 637, 636 |
| First sync's p99, s | 22.2, 20.9 | 23.3, 23.3 |

The waits say little, since [the devices' cores were the limit](one-line.md). A later run, with more of that round's work merged and the devices still more starved, had four violations whose kind I did not record.
In one profiled run of `port-dense.json` the median sync took 234 ms, where earlier releases took 100 to 150. Rounds probably cost most of that.

**An answer waits only for its own spaces.** A shard notes the last upload to each space. Any other write, such as an incarnation, still holds up every answer. Its gain was not measured by itself:
with a quick disk, the round's writes wait for the fsync anyway.

## How long a round is

`port-dense.json` then waited 1.6 times as long as with a32073fe. These are single runs with seed 640217, one after another on a quiet 32-core VM, of 9ef06453 with only the round's length changed.

| | First sync, p50 / p99, ms | Live acks' p99, ms | Server CPU a device, ms | Fsyncs a device |
| --- | --- | --: | --: | --: |
| `port-dense.json`, a32073fe | 113 / 870 | 157 | 36.2 | 5.1 |
| Rounds of 10 ms | 175 / 1,259 | 476 | 34.0 | 3.8 |
| No waiting | 91 / 515 | 139 | 34.1 | 5.0 |
| `busy-small.json`, rounds of 10 ms | 986 / 3,707 | 1,350 | 130 | 21.5 |
| No waiting | 1,435 / 6,736 | 4,080 | 178 | 22.9 |

The last run had one failed sync, whose description I did not keep. Its devices also cost 13% more, so some of its loss may be the machine's.

So rounds were the whole regression and saved nothing in `port-dense.json`, but `busy-small.json` needs them. **The wrong guess was that a node should wait only when it is short of CPU.**
By arithmetic the nodes of `port-dense.json` are about 80% busy at the peak, and those of `busy-small.json` 35%. Both get 1,200 to 1,500 frames a second. What differs is the devices' round trip: none, and 60 ms.

| A round lasts | Verdict |
| --- | --- |
| Longer as the node's CPU fills, or as its frames get many | Argued only: either delays the wrong workload. |
| Until nothing is left to read | Argued only: at 35% busy, that is the same as no waiting. |
| **A share of the devices' round trip** | Chosen. The delay is bounded by what the link costs anyway. A full node is slow to shake hands, so its rounds lengthen too. |

The round trip is the median of the last 15 handshakes, so that a few office machines do not end the ships' sharing. The share was first a sixth, up to 10 ms, and is now a third, up to 20.
With that and the same day's other work, one run of `port-dense.json` on another such VM gave 67 / 280 ms, 92 ms for live acks, and 28.4 ms of CPU.

## Bulk bytes: measured, and not improved

That run of `port-dense.json` cost 37.9 ms a device, before the flat data path and the native verifier. The profile has 27.9 of them, and lacks the killed process.

| Work | ms a device |
| --- | --: |
| Our Java, and protobuf | 8.1 |
| Signatures and keys | 4.0 |
| Parsing and hashing; of that, SHA-256's instructions | 3.5; 1.5 |
| TLS; of that, inside BoringSSL, with two handshakes | 3.0; 1.9 |
| RocksDB | 2.6 |
| Compilers and the collector | 1.8 |
| Sockets | 1.8 |
| Segments and fsyncs | 1.8 |
| *Across those: all copying outside the kernel* | *0.9* |

We expected copies to be the cost. They are 3%. Hashing and TLS are within about twice their native cores, so perfect code around both would save 3 ms.

I tried the optimizing compiler on the bundle parser and the Merkle tree. A change took 808 and 792 ns before, 644 and 851 with it, and 567 and 657 with inlining forced. That would save about 0.7 ms a device,
but the compilers ran 1.7 s longer on a loaded machine, which cancels it in a storm of 30 s. Not kept.

Three cold nodes on a loaded machine took in 288 MB of photos and sent them once, for 32 CPU-seconds a GB. Compiling and loading classes were 11 of those, SHA-256 3.0, TLS 2.9, the disk 2.6, sockets 2.0, and copies
with their allocation about 3.7. The largest single copy, from a frame into a part's own array, is 1.0. Removing it needs an engine that takes slices, which was not built.

## Bulk bytes: a second attempt

One device sent 334 photos of 3 MB to three cold nodes, and another fetched them. These are the servers' CPU-seconds, in two pairs that ran side by side on a quiet VM.

| | a32073fe | With the two small changes below |
| --- | --- | --- |
| Taking in 1 GB | 12.5, 13.1 | 12.9, 13.9 |
| Sending it | 2.4, 2.4 | 1.6, 1.6 |

**The release's 21 to 28 s did not recur.** On a machine that had just started, the present code took 22.6 s with a profiler, and 4.6 of those were the kernel touching fresh memory for the page cache. Minutes later
it took 12.0 without one. So 0.4 of the release's figure is 5 s on equal terms, which is less than the work that cannot be avoided:

| For 1 GB, of 11.8 s in one profile | s |
| --- | --: |
| SHA-256, once on each of three nodes, at 1.7 GB/s | 1.8 |
| The page cache and fsync | 1.8 |
| Sockets; TLS, for 3 GB in and 2 GB out | 1.3; 1.2 |
| Our copies: into a frame, a part, the log's buffer, and a link's two buffers | 1.2 |
| Compilers, the collector and other threads | 1.0 |
| Waking threads | 0.6 |
| RocksDB | 0.5 |
| All else | 2.4 |

Nothing is hashed twice, TLS records are full, and their buffers are direct. Each change below was profiled by itself, once, on a loaded machine whose speed moved by a quarter between runs. So each is judged by the methods that it touches.

| Change | Result, in s for 1 GB | Verdict |
| --- | --- | --- |
| Parts stay slices of their frame, down to the log | The copy's 0.4 goes. Against sockets and TLS, the total fell by 4.5%. In `port-dense.json` that copy is at most 0.2 ms of 40. | Not kept: every engine and `Part` would have to know slices. |
| Direct I/O for writes of 256 KB or more | Writing and fsync fell from 1.9 to 1.3. Reading back rose from 0.14 to 0.23. | Not kept: shipmates' downloads would wait for the disk, on a shard's loop. |
| The log's buffer at 256 KB, to stay in the core's cache | No gain; the writes cost more. | Not kept. |
| A sealed segment's headers are read with a narrow window | From 0.15 to 0.10. It had read every byte of a segment of photos, only to find that packing was not worthwhile. | Kept. |
| Encrypting from a buffer of one record | Too small to see. It frees 1 MB for each worker. | Kept. |

In `port-dense.json` bulk bytes are no larger a share. Of 40 ms a device in a profile of 640 devices, parsing and hashing were 3.3, TLS with two handshakes 3.9, sockets 2.6, the disk 3.1 and copies about 1.5.
Our own Java and protobuf were 13.6, over 52 frames, and no method of ours took 1%. A change costs five blocks of SHA-256 on each replica, which is 1.2 ms a device whatever surrounds it.
Reaching 0.65 of the release would take about 5 ms from the present 28, and I see under 2 in bulk bytes.

## The relay benchmark in rounds

It syncs one device at a time, so no round waits. [Its figures](measurements/relay-benchmark.md#figures) are no higher than at 50c212d, where the four warm medians were 25, 30, 23 and 13 ms, on 12 cores of a busier or slower machine.
But Jazz then took 122, 68, 114 and 27 ms, and has gained more, so the download's two ratios went from 0.44 and 0.48 to about 0.6 and 0.7. On a quiet VM it took 83, 46, 81 and 19 ms; our run beside that one was lost to a trace of mine.
I did not run the two commits side by side, or try to shorten a download.

## The settings in 0.4.0

A round lasts at least a third of the devices' round trip, up to 30 ms divided by the node's cores, and [never more than 20](live-acks.md). The node takes that trip from the median of its last 15 handshakes, which
are also slow when it is full. Within the round, writes wait up to 3 ms for the fsync, so that its receipts leave with them. A node waits for nothing
unless other gateways have brought it requests of eight devices within 200 to 400 ms.

A loop goes to the back after 2 ms. If a worker is stuck for 10 ms, a stand-in takes over the other loops within another 25.
