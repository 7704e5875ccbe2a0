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
| **Compiler directives: optimize BouncyCastle's arithmetic, SHA-256 and `format`, and nothing else** | Chosen (838f8aa). |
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
ceiling of a server that runs for hours at full load. That has not been measured.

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

## What is left

The goal of 40 ms is missed by about five times. It allows under 10 CPU-seconds for the whole run, and
the compilers alone still take more than that. Outside them, Netty and gRPC take as much as the shards
do. The next things to try are fewer frames (one answer for each node rather than each shard, and a
receipt inside its `Stored`), and keeping devices away from a node that is still catching up.
