# Notes go past the rounds

**Problem.** [The notaries](notaries.md) cost a fifth to a quarter more server CPU, and [the surge's median](where-the-time-goes.md#the-surge-again-with-notaries) went from 0.49 to 0.91 s when they came. They may add 15% to the p99 and to live acks.

**Decision.** Notes have a thread of their own, and a slow notary is passed over sooner (f01a05ab). No rule changed. That shortens a receipt by up to a third, and **saves no CPU that we can be sure of.**
The bound holds for devices on a ship's link, as it did before. **For near devices on nodes that share their cores it does not hold,** before or after.

All figures are [replays](../docs/internals/fleet-simulator.md#replaying-a-storm), which check no promise, on six cores of a Xeon VM whose other cores were overloaded. Times are p50 / p99 in ms, and CPU is in ms a device.
"None" is a build whose nodes choose no notaries. That is also the cost of the other design, in which only a clean stop leaves a count, and which cannot serve through a power cut.

## Why they cost

This is `busy-small.json` cut in half, to six nodes with the same load on each, and no faults. Each pair ran at the same time on the same cores.

| Pair | CPU | Fsyncs | First sync | Live ack |
| --- | --: | --: | --- | --- |
| Before | 109 | 51 | 797 / 1,780 | 105 / 349 |
| Their own thread | 108 | 52 | 814 / 1,775 | 107 / 335 |
| Their own thread | 106 | 52 | 818 / 1,928 | 115 / 466 |
| None | 88 | 17 | 816 / 1,759 | 112 / 466 |

So 35 notes cost 18 ms, or half a millisecond each. In a profile with 44 of them, the notaries' fsyncs took 5.7 ms, encrypting and sending both ways 5.7, waking and reading both ways 7.8, and the note book with its thread's wake-up 3.2.

**Our wrong guesses.** Notes cause no notes: there are two for each commit, as designed. And we expected the rounds that a note wakes to be the cost, but a thread of its own costs as much.
A cheaper record would not help either. An append with `fdatasync` took 137 µs of CPU, a write in place 140, and a direct one 118, though those two ended sooner.

## What changed

- A note passed through the gateway's loop three times, and waited for a round's writes twice. Now the thread that has fsynced writes it to the socket. `UrgentReader` reads it, and the disk's thread notes, fsyncs and replies.
- It leaves before `last-fsync` and the mark are written, not after. Nothing is shown until both are done. A note that is ahead of the mark can only refute more.
- A notary's fsync no longer takes its own shards' writes along as a commit, which would need notes.
- A round waits up to 5 ms for the whole commit, and then writes each link once.
- A note goes to a further notary after three times the quickest one's usual wait, from 15 to 100 ms. It was always 100, so a slow machine slowed the two nodes that it noted for.
  With 10 ms, and a notary counted late for a second, fsyncs rose from 52 to 61. It now stays late for ten such waits.

We did not time these apart. With one node stopped for 60 ms of every 100, in two pairs:

| | A receipt, mean | Live ack | First sync | CPU |
| --- | --- | --- | --- | --- |
| Before | 67; 73 | 131 / 569; 139 / 644 | 969 / 1,999; 1,015 / 2,114 | 100; 106 |
| After | 55; 54 | 125 / 594; 126 / 561 | 961 / 2,173; 940 / 1,963 | 100; 108 |

## Near devices, as in the surge

A thousand devices like those of `port-dense.json` came to six nodes, which shared the six cores with the replay. The runs were alternate.

| | A receipt, mean | First sync | Live ack, p50 | CPU |
| --- | --- | --- | --- | --- |
| In 16 s: before | 28; 31 | 84 / 270; 81 / 396 | 20; 21 | 41; 41 |
| After | 19; 23 | 80 / 221; 97 / 443 | 17; 19 | 41; 42 |
| None, in one run | 13 | 42 / 320 | 10 | 35 |
| In 12.5 s: before | 65; 64; 101 | 239 / 847; 264 / 779; 477 / 1,620 | 41; 37; 53 | 38; 36; 38 |
| After | 59; 60; 64 | **400 / 1,285; 325 / 1,119;** 386 / 1,442 | 40; 50; 47 | 38; 37; 39 |
| None | 12; 14; 26 | 53 / 215; 99 / 335; 128 / 643 | 11; 14; 18 | 31; 31; 32 |

So the notaries alone can double the median. In the quicker storm their fifth more CPU fills the cores, and the change was worse in two runs of three.
We think that each of a note's wake-ups then waits for a core, but did not trace that. Servers with cores of their own may differ.

## Not kept

| Option | Result |
| --- | --- |
| The third replica's upload waits up to 100 ms for a commit that others ask for (5d1342f1) | 5% fewer fsyncs and 2% less CPU, in one pair. Reads, fetches and pushes probably ask for the commit anyway. |
| So does every upload but a live edit (the same commit) | 24% fewer fsyncs, and 94 and 96 ms against 101 and 103. First syncs took 913 and 1,008 against 947 and 965. The replay's own CPU moved as much, and a lone device would wait the whole 100 ms. It is the best lead left, if only a busy node does it. |
| No new commit until the last is noted (36bd57c0) | First syncs of 76 / 983 and 75 / 260 in the storm of 16 s, and the same CPU. |
| [A slow node puts off the uploads that two others ack](fewer-frames.md#a-slow-node-that-a-quorum-needs) | With a node that ran 8 ms of every 68: the same CPU, first syncs' p99 of 20.4 and 14.2 s against 20.1 and 19.3, and live acks' of 7.6 and 2.4 against 2.5 and 3.9. |
| A note that leaves before the node's own fsync ends | Argued: a power cut between the two would refute a sound store. |
| A notary that replies before its fsync | Argued: it saves about a third of the cost. After a power cut it would prove a copy from just before, which weakens the rule. |
| One note, to a node outside the commit's partitions | Argued: it halves the cost, but needs a proof for each partition. |

**The goal of 0.6 of 0.5.0's CPU stays missed.** It was 0.92 before the notaries, so it is now about 1.1 by these ratios. Without notes the profile is as flat as [before](fewer-frames.md#the-count).
