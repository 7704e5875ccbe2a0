# The optimizing compiler for SHA-256 alone

**Problem.** Three replicas each hash every change, and about as many nodes of the bundle's tree: 12,000
short hashes for each arriving device. Nodes ran the quick compiler (C1) alone, under which the JDK's SHA-256
is very slow, so they hashed with BoringSSL. Its three native calls for each hash cost more than the hashing.
Only the optimizing compiler (C2) has the processor's SHA-256 instructions. Two earlier attempts to allow it
a few methods were dropped, for what they cost a node that starts cold ([server-cpu.md](server-cpu.md),
[shard-caches.md](shard-caches.md)).

All figures are from a 32-core AMD EPYC VM at a load of 30 to 100, on JDK 17. On it the same loop differs
twofold from minute to minute, so the variants always ran at the same time, on the same cores.

## What there is to gain

Five processes shared one core, on three different cores. Thread CPU, in µs:

| Compilers and hashing | A change, to its bundle's id | A signature check | C2's own time, ms |
| --- | --- | --- | --- |
| C1, BoringSSL | 1.57, 1.48, 1.50 | 136, 139, 163 | 0 |
| C2 for SHA-256 | 0.90, 0.82, 0.83 | 148, 122, 182 | 166, 139, 122 |
| **C2 for SHA-256 and the field's `mul` and `sqr`** | 0.90, 0.82, 0.82 | 135, 119, 163 | 177, 185, 158 |

A photo costs 0.63 ms a MB with either. The field arithmetic beats the row above it three times of three, by 2 to 10%, but the
variants reach that loop at different moments, and it does not clearly beat C1. In a node's profile it made no difference.

In a separate set, by each process's best slice, also giving C2 the parser's three hot methods doubled its time and gained
nothing (0.53 and 0.57 against 0.47 and 0.55). Giving it everything reached 0.35 and 0.46, for 1.4 to 1.8 s of compiling.

## What it costs, and why it lost before

`-XX:+PrintCompilation` showed it. With directives alone, every other method first gets C1's *profiled* code, which
is slower, and is compiled again without the profiling only once C2 has refused it. In the benchmark that was 2,387
profiled compilations and 1,170 plain ones. Three ways were tried:

| Name | How |
| --- | --- |
| Directives | As above. |
| Thresholds | No directives. C2's thresholds are out of reach but for a few methods, and C1's profiling is switched off. Code keeps its call counters. |
| **Early refusal** | Directives, with C2's thresholds *below* those for profiled code. A method is offered to C2 from the interpreter, is refused, and gets plain code. The benchmark then had no profiled compilation at all. |

Each storm had three nodes, which all hold everything, and each node had other flags. They are CPU-seconds of a node's whole life,
from its start 6 s before the storm. The first node has a little more to do, and is marked *.

| Storm | C1, BoringSSL | Directives | Thresholds | Early refusal | The same, at the tenth call |
| --- | --: | --: | --: | --: | --: |
| 320 devices | 8.8 | 9.9* | 9.6 | | |
| 320 | 7.9 | | 8.3 | 8.5* | |
| 320 | 7.7 | | 8.5* | 8.3 | |
| 1,664 | 36.2* | | | 34.0 | 32.8 |
| 1,664 | 29.7 | | | 28.0 | 27.4* |
| A restart, and the checks after a storm | 2.6* | 3.7 | 3.0 | | |
| The same | 2.6 | 3.6 | 2.9* | | |

So **every variant loses in a small storm**, by about half a second a node, which is spent in its first five seconds. In a profile of 320 devices,
parsing fell from 515 ms a node to 309, which is 1.9 ms a device over three replicas. A node breaks even after roughly 750 uploads.
In `port-dense.json` it takes 1,250, and in the surge 10,000.

The two long storms saturated the machine, and their nodes saw 20 cores and so had more compiler threads. The workers' time alone is the
safer figure: 26.4 and 22.2 s fell to 25.0 and 20.9. That is two runs, not three.

One run of `bench relay --warm-up 100` for each, at once, gave this server CPU in ms:

| | Upload | Download | Upload, cold | Download, cold |
| --- | --: | --: | --: | --: |
| C1, BoringSSL | 17.1 | 7.3 | 25.5 | 9.5 |
| Early refusal | 14.9 | 7.0 | 18.7 | **12.2** |
| The same, at the tenth call | 15.1 | 7.4 | 24.7 | 13.6 |

## The choice

Early refusal, at the second call as before. The price is half a second of CPU at each start, also for a node that
restarts in a storm, and perhaps a dearer cold download: the three cold means of one variant differed by more than that gap.
Waiting for the tenth call (with no type profiles) compiles less, but was the worst when cold.

- The JVM prints a line when it reads directives. `-XX:-DisplayVMOutput` would also hide thread dumps, so its output goes to stderr.
- Adding the directives from inside, through JMX, needs no flag. It took 220 ms.
- `-Dblindrelay.jdkSha256` is gone, with the hashing through BoringSSL.

**The wrong guess** was that Ed25519 would gain as SHA-256 does. A check's best slice was 69 µs under C1, and 67 with C2 for everything.

## The collector

Nodes had the parallel collector with two threads. Those spin for each other when one has no core: the same small storm cost a node 0.13 s of collecting in one
run, and 0.8 s in another. Nodes of one cluster then ran side by side with each collector, and the serial one was kept:

| | Parallel | Serial |
| --- | --: | --: |
| 320 devices, one core a node: pauses in all, and the longest, in ms | 126, 23 | 66, 25 |
| The same storm, four cores a node | 94, 23 | 48, 20 |
| Many small spaces, one core: share of the node's samples, in two pairs | 1.9%, 1.5% | 1.4%, 1.3% |

The first storm had no full collection. One with a large heap would take the serial collector longer, which was not measured.

## Not explained

On real one-core machines, with the earlier flags, a node once spent a quarter of its time in the interpreter and its calls to the compiler's policy. A storm of the same kind
here, on one core a node, showed 1 to 2% with either set of flags, and no method that the quick compiler had given up on. It came back, and [the flags changed](heap-in-a-storm.md#hot-methods-that-stayed-in-the-interpreter).
