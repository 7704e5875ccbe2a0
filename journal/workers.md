# One pool of workers in place of a thread for each loop

**Problem.** A frame passed from a network thread to the gateway's, to a shard's, and back. The roofline study
counted 547 hand-offs a device at 96df573, and 48 to 72 µs for each that wakes a thread. Those two figures are not ours.

## The design

| Option | Verdict |
| --- | --- |
| A reactor for each core, which runs any idle loop that it gives work to | Not built. Every socket event wakes its own reactor though another is awake, and a shard that blocks silences that reactor's sockets. |
| Cold reads on threads of their own | Not built. Every read path would become asynchronous, and a long fold or a stalled write would still block. |
| **One selector, and one queue of jobs by deadline** (0e7ca03) | Chosen. Reading, each loop and each link's writer are jobs. One worker does all while it keeps up. |

A worker that has been in one job for 10 ms stops counting against the cores, and another stands in. That one rule covers
cold reads, a disk that hangs, `GroupCommit`'s wait and long folds. It costs a look every 25 ms: 0.5 ms a device in these small storms.
Reading and handshakes use one core at a time. Encrypting and sending, which move more bytes, use any.

With tasks of 1 ms arriving at random at four shards on four cores, one run:

| Load offered, cores | Done | Wait for the gateway, p50 / p99, ms | Until the reply, p50 / p99, ms |
| --: | --: | --- | --- |
| 0.5 | 0.49 | 0.1 / 1.8 | 2.1 / 4.2 |
| 2.0 | 2.01 | 0.4 / 2.2 | 2.7 / 5.5 |
| 3.0 | 2.98 | 0.5 / 2.6 | 3.3 / 14.2 |
| 3.6 | 3.47 | 0.8 / 2.5 | 7.3 / 64.7 |

## The first order of jobs was wrong

Its storms had longer tails than the old threads' in every pair. A shard that had used up its slice went back into the queue
ahead of reads and writes, so a forwarded frame waited for a shard's task at each of its three steps. The old network thread had
simply preempted the shard. A put also left for the other replicas only after this node had verified it.

In 934c7bf a busy loop yields to all three steps, and a write of 16 KiB or more goes first. Behind a shard that always has
tasks of 5 ms, a frame waited for three of them in 98, 95 and 96 tries of 100 before, and for one in 95, 97 and 94 after.

## Storms

Each is 320 returning devices of `port-dense.json`'s kind, on 7c4e2a2 with nothing else changed. **The 32-core VM had a load of 30 to
190, and the devices lacked cores.** Their code is the same in every row, so their column shows the noise. Sleeps are those of the
network and shard threads, or of the workers, over the process's life. No run had a violation.

| Nodes, window | Version | Server CPU a device, ms | Devices' CPU | Sleeps a device | Fsyncs | First sync, p99, s |
| --- | --- | --: | --: | --: | --: | --: |
| 4 of 1 core, 20 s | Threads | 49.9 | 190 | | 10.6 | 0.24 |
| | Workers | 45.6 | 178 | | 12.9 | 0.29 |
| 4 of 1 core, 12 s | Threads | 49.1 | 202 | 129 | 11.5 | 0.68 |
| | Workers | 66.8 | 263 | 56 | 11.2 | 7.8 |
| | Workers, no lanes | 48.8 | 195 | 51 | 10.2 | 0.83 |
| | Workers, later fsync | 47.1 | 187 | 52 | 9.8 | 1.5 |
| 3 of 2 cores, 12 s | Threads | 54.3, 51.2 | 219, 202 | 122, 124 | 11.5, 11.1 | 4.8, 3.6 |
| | Workers, later fsync | 59.3 | 240 | 59 | 7.2 | 8.6 |
| | Workers, in the second order | 52.3 | 210 | 61 | 12.8 | 4.5 |
| 3 of 4 cores, shared with builds, 8 s | Threads | 50.1 | 195 | 236 | 12.0 | 13.0 |
| | Workers | 62.2 | 273 | 81 | 12.1 | 15.2 |

Sleeps fall by half to two thirds. **These runs show no gain in CPU beyond their noise, and none in waiting.** Servers' CPU over devices'
was 0.24 to 0.26 with threads, and 0.23 to 0.26 with workers. The estimate had been 8 to 20 ms. But the new sync had already removed most
hand-offs, and 70 fewer sleeps are worth 3 to 5 ms at the study's price. Two more runs of the first order, with 640 devices in 12 and 18 s and
no counterpart, cost 41.2 and 48.4 ms, with a p99 of 7.8 and 5.7 s while the servers were half idle.

## What was not changed

- **A later fsync.** The request waited up to 1 ms for the loops, and covered all that was written until it began. It saved fsyncs,
  but the disk's thread took 3.4 to 3.5 ms a device against the old threads' 3.1 to 3.7. It was tried in a measuring build only.
- **Lanes** stay. One run without them, in that noise, decides nothing, and they matter only when a shard has a backlog.
- **`WritePace`** stays, on its result from real machines in [surge.md](surge.md). Loopback cannot show what it saves. It now counts for the whole node.
- **TLS has little to give.** Thread CPU in memory, nine rounds of 300 connections: a server's whole handshake and close take 0.26 to 0.30 ms. It sends
  no session tickets, and neither turning them off nor shrinking its session cache changed anything. A context for a dial takes 21 to 45 µs, and a storm has next to no
  dials. A megabyte takes 0.23 to 0.27 ms to encrypt and 0.20 to 0.23 to decrypt.

In a profile of the second 640-device run, the workers had 40 ms a device: the kernel 7, BoringSSL 5.5 (hashing included), RocksDB 4.4, signature
checks 3.7, protobuf 2.2, and the classes of `server` and `transport` 0.7.
