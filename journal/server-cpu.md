# Where a server's CPU goes in a storm

**Problem.** The first `port-small.json` runs cost about 370 ms of server CPU a device, against a goal
of 40. The cryptography in one sync should be about 5 ms, by the figures in `MEASUREMENTS.md`.

**The wrong guess** was signatures and hashing. Sampling four servers for 25 s of a storm (240 devices,
a short history, a busy 32-core AMD EPYC VM) gave, in CPU seconds:

| Threads | Default JVM | Optimizing compiler kept to cryptography and parsing |
| --- | --: | --: |
| JIT compilers | 61.5 | 13.2 |
| Shards | 21.2 | 16.0 |
| Netty | 19.5 | 17.3 |
| Gateway | 3.0 | 3.1 |

The second run also has the feed's tails, below. Signature checks were 4% of the samples outside the
compilers, and SHA-256 5%. The workload restarts the servers before time 0, and a storm of 24 s is too
short to pay back the optimizing compiler's work on gRPC and Netty.

## The compiler

| Option | Result |
| --- | --- |
| The quick compiler alone | Compiling fell to 1 s, but the shards' CPU doubled to 41 s: on JDK 17 only the optimizing compiler has the SHA-256 instructions. That run was on an overloaded machine, so the 41 is rough. |
| **Compiler directives: optimize BouncyCastle's arithmetic, SHA-256 and `format`, and nothing else** | Chosen then (838f8aa), and replaced below. |
| Have the node exercise its own code while it waits out the lease cap | Not built. It would move CPU to before time 0 rather than save it, and the workload says that there is no warm-up. |

On an idle machine, three alternating runs of `port-small.json` each, 39683b7 against the same code
with the directives and the feed's tails:

| | Server CPU a device, ms | Returning p99, ms |
| --- | --- | --- |
| Before | 371, 366, 369 | 390, 291, 1,106 |
| After | 258, 219, 231 | 551, 348, 409 |

CPU fell by 37%. The p99 did not move beyond its spread. In all six runs the slowest sync came
within two seconds of the killed server's return, when it takes devices while it is cold and
catching up. The price is that the network code never gets the optimizing compiler, which may lower the
ceiling of a server that runs for hours at full load.

## Replicas following each other

The gateway delivers each write to all three replicas, and then six followers each spent four frames
to learn that they had it.

- **Tails in the feed** (2722a12). A feed entry now carries the log's last 24 ids, so a follower that
  holds them moves its cursor without asking. That halves the frames. Comparing a sum of ids would be
  smaller, but a member could craft a collision.
- **One beat** (9f8f003). With 66 partitions, idle requests alone made about 160 frames a second. Each
  woke several threads. Answering all partitions at the same instants cut the three servers' CPU in six
  seconds of `bench relay` from 1,340 ms to 670, and their wake-ups from 8,900 to 3,600. Those are single
  runs on a busy machine.
- **Holding idle requests for a minute** would save more, but a lost frame would then delay the third
  copy by a minute. Not built.

## From 200 ms to 80

These runs use a **short storm**: `port-small.json` without faults, and with 8,000 documents, 9,000
changes of history, no long document and 100 shore changes. They ran two at a time, each on half of an
otherwise idle 32-core VM whose host was shared. Every run is listed.

| Version | Server CPU a device, ms | Of which the compilers |
| --- | --- | --: |
| c62ea90 | 224, 189 | 55, 47 |
| [No gRPC](transport.md), native hashing and signing, recent rows cached; the same directives | 128 | 38 |
| The same, with the JVM's default compilers | 186 | 100 |
| The same, with the quick compiler alone | 114, 87 | about 1 |
| And one shard for two cores | 84, 82 | |
| One shard, the serial collector, 16 MB of young heap | 87, 83 | |
| One shard, compiling after a tenth of the calls, a pre-touched heap in huge pages | 77, 80 | |

The last row's JVM options were kept (18dbdfe). They do move some compiling and page faults to before
time 0, about 5 ms a device, but the node runs nothing that it would not run anyway. One shard was not
kept: its gain is within the spread, and one cold read would stall the whole node.

**The wrong guess** this time was that signatures need the optimizing compiler. One process checked
2,000 signatures of 400 keys, then 20,000, on a busy machine:

| Optimizing compiler for | Process CPU for 2,000, ms | For 20,000 |
| --- | --: | --: |
| All of BouncyCastle's arithmetic, as before | 1,850, 2,140 | 4,760 |
| Only its multiplication and squaring | 760, 830 | 3,070 |
| Nothing | 750, 710 | 2,130 |

Only SHA-256 needed it. With the quick compiler and the JDK's SHA-256, a storm's shards spent a third
of their time in it. BoringSSL's costs 385 ns for 65 bytes against the JDK's best of 171, because of
three native calls, but it needs no compiler. Signing went the same way, since any library gives the
same bytes. Checking did not: libraries disagree on which signatures are valid.

Counting calls found more than the profile did. For each device the four servers together made 60
signatures, 26 checks, 12 fsyncs, 212 socket writes and about 850 lookups in RocksDB, and hashed 9,200
changes where three copies need 6,000.

- A shard's cache of recent index rows cut the lookups to 228.
- The extra changes were bundles with photos, parsed again at each offer to find their parts (e91196c).
- The JVM compiles no method of over 8,000 bytes, and protobuf writes every message with one. It was 7%
  of the servers' samples in `bench relay` (14b2ccd).

### Shards on the network thread

Commit 90b6d69 runs a node's only shard on its network thread, and 76ea34a removes it. In two pairs of
short storms on a noisy host, CPU fell from 102 and 88 ms to 93 and 74. The median wait rose from 101
and 72 ms to 144 and 79. In `bench relay` it saved no CPU once warm. Every fsync would also silence
the gateway.

### What the quick compiler costs a server that runs for long

One pair of runs, with 2,160 devices arriving evenly over 100 s. CPU-seconds on four servers:

| Seconds | Quick compiler: shards and network | Both compilers: shards and network | And the optimizing compiler itself |
| --- | --: | --: | --: |
| 0 to 25 | 38.0 | 36.6 | 32.3 |
| 25 to 50 | 32.8 | 28.7 | 8.1 |
| 50 to 75 | 44.6 | 37.7 | 5.8 |
| 75 to 100 | 49.9 | 41.3 | 6.5 |

Optimized code did the work for 13 to 17% less, but had not paid for its compiling by the end: 101 ms
a device against 85. A server that has been busy for hours would gain that sixth. One that restarts
before a storm would lose more, at the worst time, so the default is the quick compiler. Both runs had
a p99 of 3 to 4 s, which was not looked into; they shared one disk.

## What is left

The goal of 40 ms is still missed, by about a factor of two. The profile of `port-small.json` without
faults is now flat. Shares of all samples, the kernel's included, on an overloaded machine:

| Work | Share |
| --- | --: |
| Our own protocol code | 21% |
| RocksDB's reads, writes and flushes | 18% |
| Parsing and hashing bundles and parts | 9% |
| Socket calls | 9% |
| Sleeping and waking | 9% |
| Protobuf | 8% |
| TLS | 7% |
| Signatures | 8% |
| fsync | 6% |
| Compiler and collector | 6% |

Each operation costs several times its figure in a tight loop, a signature check about twice and a
socket write 35 µs. Our guess is that a thread which wakes for a moment finds its caches cold. No one
part is large enough to halve the total, so that would take fewer messages. A device causes about 250
frames between and into servers, most of them because every read, release and push involves all three
replicas. Asking only two would bring back the wait for a frozen one.

## The result

`port-small.json` as written, with its kill, alternating on an otherwise idle VM. No run had a
violation. The later commit also has the changes of [sync-rounds.md](sync-rounds.md), and new work
such as membership and the scrub.

| | c62ea90 | fbc7011 |
| --- | --- | --- |
| Server CPU a device, ms | 252, 205, 207 | 93, 87, 91 |
| Returning p50, ms | 126, 101, 101 | 80, 68, 71 |
| Returning p99, ms | 328, 302, 295 | 148, 167, 181 |
| Live edit to a follower's store, p99, ms | 72, 53, 46 | 55, 28, **113** |

One run of fbc7011 without faults cost 78 ms a device. The third run's live edits were worse than any
before, and why was not established.

### The relay benchmark

The same changes cut a download's server CPU from 22 ms to 7 when warm, and from 50 to 15 after five
devices; the earlier figures are of 4d2a600, from a separate set of runs. A cold download still misses its
goal. It is one handshake, two rounds of reads at three replicas and one fetch, and its profile is as
flat as the storm's. Sharing one thread, above, took it from 13.7 ms to 13.2. What a cold node has yet
to compile is probably the rest, since the same download costs half as much later.

### A second try at the download

| Attempt | Result |
| --- | --- |
| Keep the ends of logs and bodies lately sent in memory (98a78be), share a frame's signature checks between two of the device's threads (9425be6), keep snapshot upkeep out of a sync's return (7292c08) | Kept. Their separate figures on this benchmark were not recorded. |
| Compile after a hundredth of the usual calls (48d4b8d) | Kept. A quarter less CPU when cold, and a node answers 0.2 s later. |
| After a five-hundredth | 9.4, **118**, 10.9 and 10.7 ms of CPU for a cold download, against 15.1, 11.8, 13.1 and 10.4. Not kept, for the one run that was ten times worse, whose cause was not found. |
| One shard for a node's two cores | 12.0, 10.6, 11.8 and 15.6 ms, against the same four. No gain. |

The last two alternated with 77521b1 on a busy machine. That commit's 15 measured cold downloads were sampled every 200 µs,
which doubled their cost:

| The three servers | Share | The device's syncing and link threads | Share |
| --- | --: | --- | --: |
| The compiler | 21% | Opening and reading the 100 documents | 27% |
| Sleeping and waking | 19% | Signatures | 10% |
| TLS | 11% | Access records and keys | 7% |
| Signatures | 9% | Parsing the bundle | 7% |
| Protobuf | 8% | SQLite | 7% |
| Socket calls | 8% | The TLS handshake | 5% |
| RocksDB | 1% | The rest | 37% |
| The rest | 23% | | |

The data costs the servers almost nothing. They pay for a handshake, and for signed rounds at three replicas, which
the peers do not have. Even with no compiling the CPU would miss, as the warm figure shows. Meeting the goal would
take fewer rounds for a device's first sync, which is a change of protocol.

A download over Jazz's, in every set of alternating runs. The sets ran on different VMs or under different loads, and the
ratio moves with that.

| Commit | Machine | Time, warm | CPU, warm | Time, cold | CPU, cold |
| --- | --- | --- | --- | --- | --- |
| fbc7011, medians | Idle | 0.33 | 0.38 | 0.64 | 0.80 |
| 77521b1 | Other cores busy | 0.56, 0.38 | 0.62, 0.56 | 0.78, 0.54 | 0.88, 0.57 |
| ace895f | Other cores busy | 0.57, 0.46 | 0.80, 0.66 | 0.84, 0.67 | 1.02, 0.82 |
| 1678a8b | The same cores busy | 0.48, 0.51, 0.49 | 0.68, 0.65, 0.58 | 0.65, 0.96, 0.61 | 0.74, 0.78, 0.69 |

So is the warm CPU worse than at fbc7011? No. One run of each, back to back on the same busy cores, gave 9.8 ms then and 10.0 ms at
1678a8b. Cold, the attempts took it from 16.9 ms to 12.7, and the time from 38 ms to 31. The peers' side of the ratio differs between the machines.

We feared that the fsync's own thread (b5ec46c) had slowed a lone upload, by two more wake-ups. It had not. In four alternating
pairs with its parent, an upload took 16.0 to 19.6 ms against 17.9 to 19.9 after 60 devices, and 19.0 to 25.9 against 19.4 to 21.8
after five.

### With the streaming sync

At 50c212d the warm download's CPU was 0.53, 0.34 and 0.48 of Jazz's, and 0.38 in one pair at 5b9fe65. That is no gain of ours that we can show: our figure
went from 10 ms to 13 and Jazz's from 16 to 27, on a busier machine. With the three servers idle, they took 2.3 ms of a download's 7.9 in one trial.
The largest idle cost is the thread that looks for stuck workers every 25 ms, at about a seventh of a download. The store was 3%.
Parking that thread while no worker runs was argued only: waking it for each burst would cost about what it saves.
