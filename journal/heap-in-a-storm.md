# A heap that grows in a storm

**Problem.** On real machines the servers were 15 to 25% idle while thousands of devices waited in line. A profile of three nodes over 25 s of
the peak gave the JVM's own thread 8.3 s of their 75: every worker stood still for a ninth of the time. A node allocates about 9 MB for each arriving
device, and with a young generation of 96 MB it collected several times a second. Each collection copied all the frames that were queued, which is most when it hurts most.

As a share of CPU that is 6%, and had looked like one more line of a flat profile. But the collector has one thread, so it costs four cores.

## Options

Each is one run of `rehearsals/short-history.json` on the same 12 servers. [The whole series](admission.md#runs) has their other figures.

| Heap | Syncs begun a second, while there was a line | First sync, p50 / p99, s | Verdict |
| --- | --: | --: | --- |
| Young generation of 96 MB | 630 to 830 | 3.2 / 11.8 | |
| Of 600 MB, touched at the start | 800 to 1,010 | 1.5 / 10.0 | Best, but a restart may use only 512 MB |
| 96 MB, growing to 640 at the first full collection | Changed with other things | | |
| **The same, up to 512 MB, and promoting after one collection** | Changed with other things | | Chosen |

The second row's p99 is mostly the device machines', which had become the limit. In the last two rows a node made 60 to 85 young collections in
its life, 2 to 3.5 s in all, and one full one of about 0.1 s. Promoting sooner was meant to bring that first full collection forward, since the new pages are dear to
touch. It came 30 s after the node's start, against 32, which one pair of runs cannot tell apart.

The price is memory: at full size a node peaked at 0.9 to 1.9 GB of its 16, where it had taken 0.7.

Parallel collectors were not tried again: [their threads spin](optimizing-compiler.md#the-collector) when one lacks a core, and here the host takes a tenth of each.

## A wrong conclusion, corrected

[An earlier run](streaming-sync.md#on-separate-machines) had a first heap of 1 GB lose, and it was removed. That build's young generation was only 160 MB, so it
spared mainly the full collections, and its one run was within the machines' noise.

## Hot methods that stayed in the interpreter

In four of the seven runs one node did half the others' work with more CPU in user mode, and at least once it set the tail. We first took it for a noisy host. Then a profile of `port-busy.json` showed
one node spending a fifth of its time in protobuf's `writeTo`, interpreted, and in the compiler's policy, which it called on every loop and which never compiled it. The compiler's thread was idle. Short
profiles of all twelve found three with a few of their hottest methods interpreted, 50 s after their start. [It had been seen once before.](optimizing-compiler.md#not-explained)

| Guess | Test | Result |
| --- | --- | --- |
| The compiler drops tasks from its long queue, and leaves one marked | A tenth of the usual thresholds for a hundredth, and no dropping (d9809d9) | **Wrong.** In a full-size surge three of twelve nodes still had no code for `writeTo`. |
| Threads race when they ask for a method at once | 1,500 methods and six threads, under a node's flags | **Wrong.** All were compiled, three times of three. |
| A flag is stuck | Reading the method's flags in a live node, with the serviceability agent | It was marked as queued, with empty queues, and had never been offered to a compiler by this process. |

So the mark came with the class. The launcher archives classes at the end of a training run, and Java 17 archives a method's "queued" flag too
([JDK-8306460](https://github.com/openjdk/jdk/pull/13652)). That run ends with a sync, so what was waiting for the compiler was just what a node needs most. Each machine trains for itself,
which is why it struck some machines in every run of one build and none on a quick, idle one. Every command uses that archive, so it could slow devices too.

| Training run | Seconds | Methods flagged, of 54,090 |
| --- | --: | --: |
| As it was, twice | 9.6, 9.6 | 1 and 19 |
| Interpreter only, on twelve VMs | 41 to 53 | Not counted |
| **Blocking compilations, by the quick compiler, at twenty times the thresholds,** twice | 8.6, 8.8 | 0 and 0 |

The first guess was undone (d12a93d), since it had a price. In four alternating pairs of `bench relay --warm-up 5`, a download cost the servers 13.1 to 19.1 ms at a tenth of the thresholds,
and 7.4 to 9.0 at a hundredth; an upload 18.0 to 27.3, and 13.3 to 16.1. A hundredth makes a node start more slowly, though. The full-size surges, the restart at 300 million changes and
[the runs beside the last release](side-by-side.md#at-d9809d9) were all made at a tenth, and have not been repeated.
