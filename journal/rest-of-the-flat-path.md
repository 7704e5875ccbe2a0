# The rest of the flat data path gains too little

**Problem.** `busy-small.json` cost the servers 0.56 of a32073fe's CPU, against a goal of 0.45, which means 21 ms of 107 a device. Four parts of [the flat data path](flat-data-path.md) had [only been estimated](node-cpu.md#not-built).

**Decision.** Each was built and measured, first in a narrow form and then [in a full one](#the-full-forms). The full forms gain about 2.5 ms for 2,000 lines, so all were reverted (01744103, a499b849, 1f3485b4). **The goal stays missed.**

## The narrow forms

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

## The full forms

The method is the same, but each figure is the mean of three runs in which the variants took turns at the three groups, since the first group costs about 2 ms more whatever it runs.
The machine was very busy, and the nodes fell behind in three of those six runs. Single differences ranged from a gain of 6.5 ms to a loss of 1.9, so **a gain under 1.5 ms is not certain.**

| Part | Commit | Lines added | Without | With |
| --- | --- | --: | --: | --: |
| One object for a busy space | 0806b2fe | 419 | 99.1 | 97.5 |
| Requests are read by straight-line code and forwarded as bytes, and five kinds of reply are written by such code | 39a52aa0 | 1,504 | 99.7 | 98.4 |
| One signature for a round's receipts and answers | 6ddd5ea0 | 124 | 99.7 | 98.9 |
| **All three** | | 2,047 | 99.1 | 96.5 |
| All three with rounds of 20 ms, in three runs of two groups | | | 96.2 | 93.8 |
| Fewer fixed costs, in two such runs: rarer looks for stuck workers and for room on the disk, a shortcut to a member's role, a6e2a6b0 and e38aa171 | e82c16d9 | About 20 | 94.2 | 92.7 |

The last row would be cheap, but 0.6 ms of it comes from noticing a hung disk 25 ms later, and the rest is within the noise. It was reverted too (a3355762).

**What has been built,** against the prototype:

| Part of the plan | How fully | In the product |
| --- | --- | --- |
| A gateway only copies replies, and a push is encoded once | In full | [Yes](flat-data-path.md#replies) |
| A space keeps a bounded tail of its log, with small bodies | In full | [Yes](flat-data-path.md#tails) |
| Fewer rows for each item | By a buffer of rows, which leaves none to rebuild from the log | [Yes](flat-data-path.md#fewer-rows-with-nothing-to-rebuild) |
| A replica writes the bytes that the device will get | For every usual reply, in 3fa23faa. Bodies never became messages. It gained 0.6% in `port-dense.json` (not my runs). | No |
| A busy space is one object of flat arrays | In full, but for one step: the object led to the store's tail, and did not hold it. Ids, running hashes and sizes were columns, so a listing's ids were one copy. Readers, leases, watchers and the receipts' context were the object's own, and the maps by space of leases and watchers were gone. Topics, old cursors and listings with parts went on to the store. | No |
| `Put`, `Ask`, `Read`, `Get` and `Release` are read in place | All five, without protobuf's tables, and no body but a `Read`'s few own fields and a `Release` was encoded again. Byte strings were views of the frame. **Each request still became a message object,** where the prototype kept offsets. | No |
| One signature for a round | In full, for receipts and answers, and devices checked the paths. | No |

All parsing is 1.5 ms in the replay's profile, so keeping offsets could add less than that.

**Checks, and a slip.** `SimulationTest` passed on 6ddd5ea0. `smoke.json` with real clients did not, since the straight-line writer was older than the signature's new field, and left it out.
So the row "All three" did not pay for writing the paths. With that mended, in a few lines that are not in the history, `smoke.json` had no violation, and the next row was measured. The reader was not fuzzed.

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

The profile puts the work itself at 47 ms, three times its roofline of 16, and all else at 62. The goal is about 95 ms by a32073fe's own runs on another VM, or about 80 by the product of the ratios. Rounds of 30 ms cost 102.

The flat path aimed at the 48 ms of frames and our Java, and took a twentieth of it. I think that the distance to the roofline is the price of cold caches. A node that is a third busy handles a dozen frames in a round,
so most code runs once or twice between two sleeps. That fits three findings: no method stands out, [saving a fifth of the writes](live-acks.md#every-option) hardly shows, and the cost follows the number of rounds.
In a replay, rounds of 20 ms cost 8% more than those of 30, and rounds of 45 cost 8% less.

| What could still lower it | ms | Its price |
| --- | --: | --- |
| Rounds of 45 ms, not 20 | 13, measured | Live acks' p99 rises by over 200 ms, and misses its goal. |
| The three full forms | 2.5, measured | 2,000 lines, with a second parser and encoder |
| A shared link and held pushes | Up to 4, in one run | A second way for a peer to fail, and later pushes |
| Code that is compiled ahead of time | Up to 10, estimated | Another runtime than Java 17 |

So the goals for CPU and for live acks pull against each other on nodes of one core, and [the acks were preferred](live-acks.md).

**The relay benchmark still has no ratio from a quiet machine.** A time limit of mine ended its three runs there. Beside them, on four cores, Jazz's downloads took 50, 53 and 53 ms, with 17.5, 19.3 and 18.8 ms of server CPU.
One pair at b75a0e3a, on the same four cores of the busy machine, gave 18.4 ms against Jazz's 35.8, and 8.4 ms of server CPU against 12.2. Those ratios, 0.51 and 0.69, both miss 0.5.
