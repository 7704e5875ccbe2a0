# A busy node works in rounds

**Problem.** A wake-up, an fsync and a small packet each cost more than the frames in them. Three mechanisms each delayed one of those: `WritePace`, [paced fsyncs](paced-fsyncs.md)
and the gateway's `Replies`. A study, not my own, had saved 14 to 22 ms of 170 a device by reading only every 20 ms.

**Decision.** The reactor always goes in rounds: read all, handle all, one fsync, one write for each link. On a busy node a round lasts 10 ms. The three mechanisms are gone.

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
