# Shortening the surge's line

**Problem.** In `port-surge.json` the servers' machines took about 270 arrivals a second, against a peak of
600, and the p99 was 50 s ([scale.md](scale.md)). The node's own profile was flat, so this time we
measured the whole machine: its cores by thread, packets, context switches and frames by kind.

Each row is one run on the machines of [journal/measurements/scale.md](measurements/scale.md), with the kill. None had a
violation. Only rows of one group ran on the same machines. No figure came from MEASUREMENTS.md.

| Group | Version | Up to date, p50 / p99, s | Second sync, p99, s | Live edit, p50 / p99, ms | Node's CPU a device, ms |
| --- | --- | --: | --: | --: | --: |
| `rehearsals/half.json`: 6 servers | 5a1904b | 6.6 / 29.2 | 32.8 | 20 / 177 | 74 |
| | Network loops rest 5 ms after a busy turn | 4.2 / 23.1 | 25.7 | 39 / 318 | 74 |
| `rehearsals/short-history.json`: 12 servers | Three lines, six partners, sending on, [caches](shard-caches.md) | 3.6 / 17.3 | 40.9 | 27 / 191 | 71 |
| | And writes held 10 ms, a larger heap, hashing optimized | 1.9 / 19.9 | 39.4 | 36 / 245 | 69 |
| The same, each node confined to 4 cores of 8 | 53a25e9: writes held 8 ms, refreshes held back | 3.2 / 18.9 | 39.7 | 30 / 236 | 80 |
| | b5ec46c: fsync on a thread of its own | **0.6 / 9.6** | 22.5 | 31 / 1,036 | 76 |

In the last group the hosts took up to 1.8 cores from some machines in the first run, and up to 1.1 in the
second. In the second, the busiest device machine averaged 68% of its cores, so it was probably saturated
at the peak, and part of that tail is the simulator's.

## What a device costs a machine

In the third row, over all servers: 124 ms. The node's threads had 73 of them: shards 39, network loops 23,
RocksDB's background work 7. The tunnels took 17, soft interrupts 11, the host 6, and the rest of the kernel
17. It moved 6 MB in 576 packets, and switched threads 1,700 times.

A script that only sent bytes showed a small packet to cost its sender 45 to 130 µs, and bulk 3 to 5 ms a
megabyte. So a third of the network's cost is the ciphertext itself, which nothing can shrink.

## Shards that waited for the disk

**The wrong guess**, held through five runs, was that the servers lacked CPU. The machines did show 95% from
outside. So we gave each 8 cores, with the node confined to 4 and the tunnels free to use the rest, and it
was no faster. That run showed what the others had too: a node that was the whole cluster's bottleneck used
2.5 cores, and each of its shards ran a third of the time.

A shard made its own fsyncs, one for each batch and one every 8 ms for urgent requests. A node had about 500
a second, and each waited for the one before it as well. The disks were quick, 1 to 2 ms for a journal
commit, which is why we had ruled them out.

One thread now makes all fsyncs, and shards work on. Replies still wait in `GroupCommit`, now each for a
count of writes, so no read path has a mark to respect. The price is that a signed reply under steady
writes waits for two fsyncs, once before signing and once after, and that thread's 4 ms a device.

## Who goes first

A device's second sync has nothing to save, yet it stood in line ahead of devices with three weeks of work
on one disk. Those now go first, for up to 30 s. This moves waiting and removes none: the second sync's p99
rose. New devices count as needy, since they have nothing at all.

The first version leaked. A gateway with no needy device of its own spent its 32 places on refreshes, whose
reads loaded the replicas that other gateways were waiting for. So refreshes now get four places while
replicas are slow. That rule first took 60 ms of distance between sites for slowness, which a review found.

## Uneven machines

The same work takes up to twice as long on some machines, and a sync touches eight or nine of twelve
nodes. So the slowest set the pace while the quickest idled. A node that answers its own gateway more slowly
than others do now sends new devices on. In the third row the slowest node sent 33 MB/s and the quickest
150. It costs 0.8 wasted handshakes a device. [Six partners](placement.md#what-it-costs) give those
devices somewhere to go, and spread a dead node's load.

Not built: counting a sync as served once a quorum has replied. The slow node's queues would then grow until
it refused, and every partition of it would be down to two replicas at the peak.

## Fewer packets

| Option | Packets sent a device | Machine's CPU a device | Live edit, p50 |
| --- | --: | --: | --- |
| The loop sleeps after a busy turn | Not comparable: one server's counts were lost | Unchanged for the node | Doubled, as a frame crosses two loops and waits at each |
| **Only writes wait** | 297 to 221 | 124 to 118 ms | A third longer |

The second was kept, but only above 2,000 writes a second. At 500 it already slowed the quiet start of the
storm, from 114 ms to 162. The first was a few lines in a measuring build, and was never committed.

A release now wakes only the shards that hold its leases, and compaction waits for twelve flushes instead of
four, since it took up to 0.8 cores at the peak. Neither was measured alone.

## What made no difference

A heap of 512 MB, with the optimizing compiler on for hashing alone, took the shards from 39.2 ms a device
to 38.6 and the collector and compiler from 3.3 to 3.0. The defaults stay.
