# Where the dense storm's CPU goes

**Problem.** `port-dense.json` costs the servers about 31 ms a device, which is 0.85 of what it cost at a32073fe. The goal of 0.65 needs 7 ms off.
The cost was said to be in bulk bytes and copies, and replies [had been written flat](rest-of-the-flat-path.md) only in part.

**Decision.** The flat replies were built in full, gained nothing that the method can see, and were reverted. Three small changes stay, which save about 1% of a profile, and do not show in the total. **The goal stays missed.**

## How it was measured

Everything here ran on four cores of a busy AMD EPYC VM, on JDK 17. In `fleet replay workloads/port-dense.json`, each of the four nodes ran other code or flags.
The same code cost from 26 to 33 ms in different runs, so a node is compared only with the others of its run, after allowing for its share of the load. **Nodes with the same code still differed by 1 to 4%.**
Smaller gains are therefore read from the share of a profile that a change concerns.

A replay has no kill. So one run with real clients had half the devices, arriving over 50 s, with async-profiler in every node from its start. It had no violation.
Its profile lacks the storm's first 2 s, and the killed process's last 4.

## The profile beside the roofline

In that run a device sent 0.39 MB and got 2.31. The servers received 1.23 MB in 64 frames, shook hands twice, signed 17 times and made 7 fsyncs. So no upload is sent twice, and few downloads cross a second link.
The roofline prices that work in tight loops. Its unit costs, and its counts of signature checks and rows, are earlier studies' and not mine, except for 0.29 µs to hash a change. Both profiles are of 4aef89d6, with the kernel.

| | Roofline, ms | The replay, scaled to 26 ms | Real clients, share |
| --- | --: | --: | --: |
| Parsing and hashing bundles and photos | 2.2 | 3.4 | 8.7% |
| Sockets | 1.9 | 2.2 | 6.7% |
| Appending and fsyncs | 1.5 | 2.2 | 6.4% |
| Checking signatures, and signing | 0.9 | 1.8 | 5.4% |
| TLS records | 0.9 | 1.7 | 5.9% |
| Accepting, shaking hands and closing | 0.6 | 1.6 | 4.3% |
| The index | 0.7 | 1.5 | 4.7% |
| Reading bodies | 0.2 | 0.8 | 1.7% |
| **The work itself** | **8.9** | **15.2** | **44%** |
| Parsing, sizing and writing frames | | 2.1 | 7.0% |
| Sleeping and waking | | 1.2 | 5.2% |
| Compiling, linking and the restart | | 0.5 | 18.0% |
| The collector | | 0.4 | 1.4% |
| Packing segments, measuring partitions and other upkeep | | 0.5 | 3.0% |
| The rest, mostly our Java, of which no method has 1% | | 6.1 | 21.6% |

That 18% is 5.9 CPU-seconds, and hardly depends on the number of devices. At full size it is 3.5 ms a device.

**The wrong guess was that bulk bytes are the cost.** All copying outside the kernel is 4.6% of the replay. I thought that the bytes might cost more than their share, by emptying the processor's caches.
So a throw-away node sent one byte for each part of a photo in its streams, though photos are over half of a download. It saved 0, 4, 6 and 8% in four runs.

## Each change

| Change | Commit | Its own gain | Kept |
| --- | --- | --- | --- |
| Bodies are never made into messages, for a `Read`, `List` or `Get`. Answers, listings, receipts and `Stored` are encoded once, by hand. | 3fa23faa | -0.3, 0.5 and 1.7% in three runs | No: it is a second encoder of five messages. |
| A link hands frames to TLS while it encodes them, which spares each large body a copy | 108dbef1 | 0.3, 2.1 and 0.3% on top of the row above. By itself, 0.4% of a profile. Each worker holds 1 MB less. | Yes |
| A link is given one older cipher suite, not Conscrypt's whole list | 346088a5 | 0.35% of a profile | Yes |
| A scan puts the buffered rows in a heap, outside the lock, and does not sort them | b43344b1 | With 1,500 rows, listing the partitions took 3.9 to 5.8 ms, not 12.2 to 14.5. A whole scan took 0.7 ms, not 0.5. | Yes, for [quiet nodes](#the-relay-benchmark). A storm seldom lists them. |

The flat replies passed the simulation, and add no reader. `ReplyReadersTest` compared their answers' bytes with the generated encoder's, and found that I had sign-extended large `uint32` values. That is how a second encoder goes wrong.
In three replays, nodes of 7bd46785, which has the kept changes and others of the same day, cost 0 to 1% **more** than those of 4aef89d6 beside them. That is within the noise.

## What failed

Each is one run of the replay, unless it says otherwise.

| Idea | Result |
| --- | --- |
| Rounds of at least 10 ms on every node | 26.5 ms against 25.8 in the next run, and the median sync took 142 ms against 38. A run that was overloaded by accident, and so batched far more, cost 26.8. |
| A young generation of 16 MB; of 256 MB | 3% more, each |
| No AVX-512; one large code cache; no archive of classes; an archive that is not moved | 3, 3, 1 and 0% more |
| The JVM's default compilers | The optimizing one took 34 ms a device, or 13 with little inlining. |
| The compiler drops a waiting method after 1 to 10 ms, not 50, since searching its queue is an eighth of a restart | In three runs a start took 0 to 0.8 s less. But each node then compiled about 0.1 s more in the storm, which cancels that. |
| Threads wait for the compiler, so that it has no queue | A start took no less. |
| Four ways to give the optimizing compiler more of hashing, sharing one core with the present way, three times | The best slices took 359 to 467 ns a change, against 369 to 412. |
| Padding SHA-256's blocks ourselves, and calling the JDK's private compression, in the same trial | 292 to 312 ns, which would save 0.6 ms a device. It stayed a throw-away: every id would depend on the JDK's internals, and it took over a second to compile. |

## What the roofline shows is left

Of 31 ms, the work itself is about 15, against a roofline of 9. Most of it is in native libraries and the kernel, which we can only call less often, and the counts above leave little to save there but fsyncs.
Cold JVMs are 3.5. The other 12 are spread over hundreds of methods. The goal needs over half of those, or all of these estimates together:

| Step | ms | Its price |
| --- | --: | --- |
| Code that is compiled ahead of time | 3, and more if it is better code | Another runtime than Java 17. |
| Direct writes over segments that were filled beforehand | 1.3 | Every block is written twice, and shipmates' downloads read the disk. |
| Hashing a whole bundle in one native call | 1 | A native library of our own. |
| A tablet keeps its link between two syncs | 0.8 | Gateways hold idle links, and it helps only syncs that are seconds apart. |
| Bodies stay in pooled buffers outside the heap | 0.8 | Each frame must be freed exactly once. |

## The relay benchmark

Its downloads were thought to miss the goal of half the best peer's time and CPU, but this release had figures only from busy machines. On a quiet one [they meet it](measurements/relay-benchmark.md#figures) once warm.
**That is mostly the machine, and no gain that I can show.** Our download costs about what it did, while Jazz's differs widely. The code before my changes was not run there.

| After 300 devices, ms | Our time | Jazz's | Our server CPU | Jazz's |
| --- | --- | --- | --- | --- |
| 5aeb160c, four busy cores (not my runs) | 23; 31 | 40; 45 | 9.2; 8.4 | 12.6; 12.2 |
| e17344aa, four busy cores | 19.0 | 40.6 | 13.3 | 20.0 |
| 38cd98e1, 32 quiet cores | 22.2; 19.2; 20.2 | 51.3; 61.8; 59.4 | 7.6; 7.3; 7.0 | 19.0; 19.1; 19.5 |

On the busy cores, three idle nodes used 1.5 to 2.8 ms in the time for which a download is measured. The one peak in their profile was listing the partitions, at 5% of all samples, which b43344b1 cuts to about a third.
The device's time is flat too. Reading the 100 documents is 30% of it, waiting for the servers 14%, and its three commits 8%.

A trace of the frames shows one handshake and two rounds, of which the first reads the inbox. The first read of any space goes to all three replicas, so that the device gets a cursor at each.
Asking only two might save a fifth of the servers' CPU here. I did not try it, since a device without that cursor must compare trees just when a node has failed.
