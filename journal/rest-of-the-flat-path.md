# The rest of the flat data path gains nothing

**Problem.** `busy-small.json` cost the servers 0.56 of a32073fe's CPU, against a goal of 0.45, which means 21 ms of 107 a device. Four parts of [the flat data path](flat-data-path.md) had [only been estimated](node-cpu.md#not-built).

**Decision.** A narrow form of each was built and measured. None gained what the method can see, so all were reverted (01744103). **The goal stays missed.**

## Each trial

The method is [the earlier one](node-cpu.md#a-load-generator): a replay in which three groups of four nodes run different code, on four cores of a busy machine. Each core had one node of each group.
Each row is **one run** on top of b75a0e3a, in ms a device. Groups with the same code differed by up to 0.7.

| Trial | Commit | What it concerns, in the profile | Without | With |
| --- | --- | --: | --: | --: |
| The outer fields of a `Put`, `Read`, `List` or `Release` are read and forwarded by hand | 85568b87 | 3.3 | 86.1 | 86.3 |
| A read's bodies are written without their messages | a71957a7 | 1.7, for all replies | 98.3 | 98.0 |
| One signature for the receipts that an fsync releases, each with a Merkle path | 129bc11b | 1.1 | 86.1 | 85.7 |
| A space's leases are a ring of its own, and its watchers an array | 66497642 | 1.2 | 98.3 | 97.8 |
| A small body goes into memory when it is written | a6e2a6b0 | 1.6 | 85.3 | 85.1 |
| A worker that has slept out its round wakes no stand-in | e38aa171 | 0.7 | 83.6 | 83.2 |
| **All six** | | | 84.7, 84.9 | 84.6 |

These are less than the prototype had. Requests' bodies were still parsed into messages, listings and receipts were still built, answers kept a signature each, and leases and watchers kept separate maps.
So the trials do not show that the whole forms gain nothing. The profile bounds those at about 9 ms, if parsing, writing, signing, leases and watchers all became free.
The trials ran only in the replay, which checks no promise. The reader was not fuzzed, and no device checked the joint signatures.

| Also tried, on a1e1cdab | Without | With |
| --- | --: | --: |
| D8 turns our lambdas into plain classes, in two runs | 89.9; 86.1 | 88.6; 85.2 |
| Allocation buffers of 32 KB, zeroed at once | 89.9 | 89.7 |
| No sweeping of compiled code, no timed safepoints, and biased locking | 85.9 | 85.8 |

One part in a hundred is not worth shipping other bytecode than the tests run.

**Wrong guesses.** A quota's lookup takes 7 µs, and I suspected a C++ exception for each missing row. The profile has none. I also first reported "no gain" for the four together from a run whose build had failed,
so that it compared the old code with itself. The row above is from a later run.

## The profile beside the roofline

This is `busy-small.json` at b400b7d7, with real clients and its faults, seed 640217, on a 32-core VM that ran nothing else. async-profiler sampled the storm's first 46 s, and adds its own cost.
The killed node is left out, and the others are scaled to twelve. It is one run, which was stopped before its checks. The last column is a replay on four busy cores. The roofline is an earlier study's, not mine.

| ms a device | Roofline | `busy-small.json` | `port-dense.json`, replayed |
| --- | --: | --: | --: |
| Sockets | 3.9 | 12.4 | 1.9 |
| TLS | 2.3 | 10.3 | 2.1 |
| Appending, fsyncs and reading bodies | 1.8 | 8.4 | 2.1 |
| Checking signatures, and signing | 4.2 | 7.8 | 1.5 |
| RocksDB | 1.0 | 4.6 | 1.3 |
| Hashing | 2.7 | 3.9 | 2.1 |
| **The work itself** | **15.9** | **47.4** | **11.0** |
| Parsing, sizing and writing frames | | 6.3 | 1.1 |
| The compiler | | 6.7 | 0.4 |
| The collector | | 2.0 | 0.5 |
| Sleeping and waking | | 4.8 | 1.1 |
| The rest, mostly our Java, of which no method has 1% | | 41.9 | 8.8 |
| **All samples** | | **109.1** | **22.9** |

**Compiling and starting.** In the replay, a node has used 3.1 to 3.9 s by time 0. In one profile, 1.7 of 3.6 s were the compiler, of which 0.26 went on choosing the next method from its queue. Loading classes and linking lambdas took 0.2.
So the node that is killed costs about 4 ms a device in `busy-small.json`, and 2 in `port-dense.json`. With the compiler's work in the storm, cold JVMs are about a tenth of either. A server that has run for a day pays none of that.

**The devices** took 485 ms in the same profile: SQLite 122, signatures and keys 77, replaying documents and saving their snapshots 63, the compiler and the collector 37, and the simulated links 26.
Their goal needs a tenth off. Nothing was tried. The largest known step is still [a journal of small commits](tablet-cpu-at-full-size.md#tried-or-weighed-and-not-kept).

## What is left

The goal needs half of "the rest", or nearly all of sockets and TLS. What has paid so far is fewer wake-ups and writes, and these would go on that way. All are estimates.

| Step | ms | Its price |
| --- | --: | --- |
| One link for each pair of nodes | 4 | Nodes must dial and judge each other differently. |
| A gateway holds pushes of backlogs for 250 ms, since a device waits 500 to commit them | 2 | Followers hear later, and the gateway must tell a backlog from typing. |
| Code that is compiled ahead of time | Up to 10 | Another runtime than Java 17. |

Live acks' p99 of 533 ms pulls the other way. Rounds of 20 ms [gave 471 in a replay](node-cpu.md#all-together), for a sixth more CPU. They were left at 30 on one core, since a node of four has 7.5 and meets that goal.

**The relay benchmark still has no ratio from a quiet machine.** A time limit of mine ended its three runs there. Beside them, on four cores, Jazz's downloads took 50, 53 and 53 ms, with 17.5, 19.3 and 18.8 ms of server CPU.
One pair at b75a0e3a, on the same four cores of the busy machine, gave 18.4 ms against Jazz's 35.8, and 8.4 ms of server CPU against 12.2. Those ratios, 0.51 and 0.69, both miss 0.5.
