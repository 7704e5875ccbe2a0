# What a busy node's CPU still goes on

**Problem.** After [the flatter data path](flat-data-path.md), `busy-small.json` cost the servers 0.67 of what it did at a32073fe, against a goal of 0.45.
One run with real clients needs 32 cores, so trying an idea took a quarter of an hour.

## A load generator

| Option | Verdict |
| --- | --- |
| A tape of real devices' frames | Used for the last page. Logs fill in another order, so it needs nodes that are patched to compare cursors by position. |
| The real sync on a store in memory | Argued only: verifying and parsing would still cost several times what the servers do. |
| **Small devices that speak the protocol from real outboxes and cursors** | [`fleet replay`](../docs/internals/fleet-simulator.md#replaying-a-storm). A device costs 30 to 35 ms, against 600. |
| The same over the simulator's own sockets, which would have been less code | 69 ms, in a run that overloaded its four cores. So frames wait for the line on the replay's one thread. |

For each device it causes 520 frames, 54 answers and 61 receipts. Real clients at full size caused 418 to 480 frames and 49 to 56 answers.

**How the figures below were made.** Twelve nodes and the replay shared four cores of a busy AMD EPYC VM, on JDK 17, and each JVM was told that it had one core.
The same code cost 104 to 126 ms in different runs. So each run gave other code or flags to nodes 0 to 3, 4 to 7 and 8 to 11, which carry the same load.
With no difference those groups agreed within 2%. Each comparison is **one run**, in ms a device, scaled to twelve nodes.

## The profile

At the start, of 110 ms: our Java 39, protobuf 11, TLS 10, sockets 10, signatures and keys 11, sleeping and waking 7, the segment log 7, RocksDB 4.5, hashing 4, the compilers 4, the collector 1.3.
No method of ours has 1 ms. A stream over four workers took 12 µs, since it ran just after a sleep. So a node pays mostly for code and data that have left the processor's caches,
and what helps most is to do more each time that it wakes.

A device's 810 frames leave the nodes in 380 writes. A quarter of the frames are pushes, and a third belong to leased reads. Only 30 are pings and pulses.

## Each change

| Change | Without | With | Kept |
| --- | --: | --: | --- |
| Rounds of 20 ms for far devices, not 10 | 106.2 | 93.6 | Yes |
| Rounds of 30 ms | 106.2 | 85.5 | For nodes of one core, [at first](live-acks.md) |
| Small things together: no sorted sets or streams for each frame, a heap of timers, one timer for a watcher's life, an inbox's id hashed once | 98.8 | 96.8 | Yes |
| [AWS-LC](native-verifier.md) signs and verifies | 96.8 | 94.4 | Yes |
| Partitions are measured less often (that thread's own CPU) | 1.7 | 0.6 | Yes |
| A first young generation of 72 MB, not 96, for a restart's memory | 111.4 | 111.5 | Yes. Collections took 1 to 2 ms more, which the total does not show. |

## All together

Whole clusters, one run each, one after another, so the machine's drift is in them. They include the read fan-out's changes of the same time. Waits are p50 / p99, in ms.

| | CPU | First sync | Live ack | Devices a second at `--speed 300` |
| --- | --: | --: | --: | --: |
| 9ef06453 | 113.5 | 846 / 2,128 | 95 / 431 | 27.6 |
| Rounds of up to 20 ms | 98.0 | 938 / 2,357 | 121 / 471 | |
| Half the round trip, up to 30 ms | 83.2 | 976 / 2,287 | 147 / 497 | |
| **A third of it, up to 30 ms** (f32e83f4) | 84.4 | 996 / 2,320 | 147 / 534 | 28.6 |

So the CPU fell to 0.74. With 9ef06453 at 0.67 of a32073fe, that suggests 0.50, and **the goal of 0.45 is missed**. Most of the gain is the longer round, and it is paid for in waits.
**It hardly raises what full nodes finish,** since those gather work anyway: 4% here, where the replay took a third of the same four cores.
At full size, rounds of 20 ms took live acks' p99 from 471 to 548 ms (not my runs). A round's fixed cost is for each node, so one with several cores should have shorter ones.

Real clients confirm none of this yet. Two runs on 32 cores had no violation, but their host withheld 39 and 49% of the CPU that they asked for. They gave 197 ms with rounds of 20 ms, and 150 with 30.

## A restart

`bench restart --store server --changes 1000000` had a slower first sync than a32073fe, and a higher peak.

- **The sync.** A log of the device's frames showed two cases. Through the node that had stayed up, it took 88 ms. Through the restarted one it took 171, since the prefetch paged through 15 listings of a log that the device held already.
  Only a signed root may move a cursor. But an unsigned one may end the prefetch, which it now does. The old code has the same fault, and both pick between the two gateways at random, so I think that the factor of 1.9 was chance.
- **The memory.** In one pair, the old generation and the survivors each held 6 MB more, and the archive of classes 3. Which objects those were was not traced. The first young generation, all of which a start touches, is now 24 MB smaller.

Three alternating pairs on four busy cores:

| | a32073fe | f32e83f4 |
| --- | --- | --- |
| Opening, ms | 1,263; 987; 1,265 | 1,038; 1,300; 950 |
| Voting, ms | 1,853; 1,620; 1,921 | 1,569; 2,172; 1,537 |
| First sync, ms | 164; 119; 107 | 127; **199; 149** |
| First read, ms | 910; 705; 901 | 756; 966; 738 |
| Memory once open, MB | 192; 193; 191 | 184; 185; 185 |
| Peak memory, MB | 248; 252; 234 | 232; 231; 229 |

The first sync's median is still 1.25 times the old one, with ranges that overlap. A quiet machine would have to settle that.

## What failed

| Idea | Without | With |
| --- | --: | --: |
| The quick compiler inlines methods of up to 100 bytes | 107.4 | 149.9 |
| It inlines only up to 18 bytes, but past deeper stacks | 91.3 | 94.2 |
| Deeper stacks at the usual size, and biased locking | 103.8 | 103.7 |
| The optimizing compiler for protobuf's five general methods (an overloaded run) | 123.4 | 137.3, and 2 s more to start |
| Compiling at the eighth call, not the second, when more is linked | 107.5 | 110.9 |
| At the twentieth (the overloaded run) | 123.4 | 128.6, and 0.8 s less to start |
| Later only for twenty packages that just a start uses | 101.9 | 105.1, and 2.4 s **more** to start. Not traced. |
| Loading all our classes first, so that the compiler can inline them | 107.5 | 109.1 |
| A young generation of 6 MB, to stay in the cache | 107.4 | 116.5 |
| Huge pages for `malloc`, and a heap touched at the start | 103.8 | 104.0 |
| No huge pages, to see what they give | 91.3 | 97.0 |

**The wrong guess** was that cold JVMs are a fifth of the cost. That came from a replay with a fifth of the devices. A node compiles 5,500 methods before time 0, and 1,500 in the storm.
Those, with loading and linking, are 5 to 6 ms. A node that is killed in the storm pays another 3 s to start, which is 4 ms a device.

## Not built

The gains are estimates from the profile, of about 97 ms. Five of these were [tried later](rest-of-the-flat-path.md).

| Idea | At most, ms | Why not |
| --- | --: | --- |
| A node rehearses uploads on a store in memory at its start | 3 | It moves CPU to before time 0 and saves none, and a restart must get no slower. |
| Replies written without their messages | 3 | Each would be a second encoder, to be kept in step with the generated one. |
| Requests read in place and forwarded as bytes | 2 | The same. |
| One link for each pair of nodes, not two | 4 | It changes how nodes dial and judge each other. |
| One signature for a round's receipts and answers | 2 | It changes the receipts that devices store. |
| Leases and watchers in the space's own object | 1 | Both together cost 1.7. |
| Small bodies go into memory when written, not when first read | 1 | It adds to a restart's memory. |

Of those 97 ms, compiled and interpreted Java is 41, the kernel 21, and native code 35, which includes TLS, signatures, RocksDB and the JVM itself. The study's roofline was 16 at tight-loop prices, and 37 inside a running node.
