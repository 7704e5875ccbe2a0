# Notaries

## The problem

A rebooted node could not show that its disk was no older copy, so it needed both other replicas. A reboot just after a death, or a power cut with one node missing, stopped partitions until the operator vouched.
Two old folders that were put back together passed for intact. A rule about a day of idleness caught a few such copies, and stopped every cluster that had been off for a day or had wrong clocks.

The idea is from a study that the project was given, not our own: other nodes note each fsync before anything that rests on it is shown. [The manual](../docs/internals/restarts.md#notaries) has the rules as built.

## Where we left the study's design

| Question | The study | Built, and why |
| --- | --- | --- |
| Which nodes? | Three, in different zones | The node's own zone first. Two of three in different zones is a round trip between sites on every write. With one other node in the zone, that one counts twice. |
| A zone's storage goes back as a whole | Cannot fool notaries in other zones | It can fool near ones. So the node's peers, which are in other zones, get a note every second, and any of them can refute it. What is left is a rollback of a node and its near notaries by under a second, or with no peer in touch. |
| Three nodes | Two notaries, of which one must note | None. Both would be needed for a proof, and with both the node can catch up anyway. They get their peers' notes, and wait for nothing. |
| Two notaries die together | The node stops until one is back or declared lost | It also gives up its proof and catches up, once all its peers answer. Near notaries are never its peers, so otherwise two deaths would stop their whole zone, and the repair of the dead too. |
| The upgrade | The voters record a switch | No switch. A node starts with no notaries, which proves nothing, and takes only nodes that have taken a note. 0.5.0 takes none. |
| A notary that lost its store | Answers that it knows nothing, which counts | It abstains. |
| The watermark covers the voter's pledge | Yes | No. Ratis shows its log without our group commit. Voters return as before, so after a power cut with a voter down, syncs go on and the map waits for a vouch. |
| Fences, `cluster vouch` and `last-fsync` | Deleted | Kept. See below. |

A proof leads into the path that the mark in shared memory already had: the replica resumes in its old incarnation. So fences, moves and the revocation list needed no new argument, only the same two facts: nothing shown is lost, and the predecessor shows nothing more.

## What it costs

The bound was 15% of the p99 and of live acks, and no second round trip between sites. Runs were alternate, on a 32-core VM.

**First try: notes as ordinary frames.** `busy-small.json`, where the host disturbed two of the three runs without notaries. These are the quiet ones.

| | Without | With |
| --- | --: | --: |
| Returning device, p99, ms | 1,936 | 2,038; 2,099 |
| Live ack, p50 | 123 | 186; 181 |
| Live ack, p99 | 454 | 714; 566 |
| Server CPU a device, ms | 106 | 121; 118 |

The disturbed runs had p99s of 6,332 and 24,930 without, and 2,536 with. The study had guessed 10 to 30 ms. It was 60, because a note waits for the notary's [round](rounds.md), and its reply for the node's next.

**Kept: notes have links of their own, which are read while a round waits.** The host disturbed all six runs of `busy-small.json`, so they compare nothing: p99s of 61,714, 28,573 and 5,050 ms without, and 6,430, 2,508 and 2,380 with.
The two better runs with notaries had live acks of 134 and 140 ms at p50, and 574 and 582 at p99. We then cut that workload to 6 servers, 400 devices, 150 returning and 120 live, with no faults:

| | Without | With |
| --- | --: | --: |
| Returning device, p99, ms | 1,200; 1,154; 1,197 | 1,151; 1,179; 1,126 |
| Live ack, p50 | 120; 120; 111 | 115; 115; 121 |
| Live ack, p99 | 507; 495; 473 | 489; 475; 482 |
| Server CPU a device, ms | 124; 125; 116 | 163; 167; 142 |
| Fsyncs a device | 25; 25; 25 | 102; 98; 100 |

So the waits are as they were, for a third more CPU and four times the fsyncs on nodes that have time to spare. A full node's rounds do not wait, so its notes should share its one fsync a round.
**That is not measured: `port-dense.json` was not run.** To send each note to two notaries, and to the third only when one is late, would save a quarter of the fsyncs.

On six nodes in three sites, 80 to 150 ms apart, one run each: a live ack took 204 ms at p50 without notaries and 207 with, and 358 and 369 at p99.

The other design, in which only a node that stops cleanly leaves its count, was not built. It cannot serve through a power cut.

## What serves now

Sixty tablets edit on twelve nodes, with no operator. One run each; the figures for 0.5.0 are the study's.

| Event | 0.5.0 | Now |
| --- | --- | --- |
| A node dies, and another reboots 10 s later | Waits | No tablet waits 30 s later |
| A power cut, and eleven return | Waits | The same |
| Rolling reboots, each as soon as the last node listens | 34 s | 7.4 s, over six reboots |
| The first two, with thirty tablets on three nodes and a drained fourth | Waits | No tablet waits 30 s later |

Rolling reboots first took 11 s. The rebooted node had been fenced, and asked for the lift only after it had waited out the leases. It now asks while it waits.

## What cannot be had

- **Three nodes beside a death.** If A and B ack, B dies and A goes back, A and C have the bytes that they would have with no edit.
- **Four nodes that serve both through a power cut with one missing, and when two die at once.** If A and C went on without B and D, those two would later prove an old copy of A. We chose the first. A test of replacing one node of three met this, since the cluster has four for a while. A node that has been told to leave is therefore no notary.
- **A copy of everything,** which is K4. It looks like a power cut, and now passes at any age.

## Why fences stay

A cluster of three has no notaries, and its fence is all that lets a node reboot beside a dead one. A fence also lets an old disk catch up from one peer, which no proof can.
Giving a survivor of three the other as its one notary would replace the first use. The second would be lost, as the study accepts. `cluster vouch` stays for three nodes and for the voters, and `last-fsync` because it is exact where a peer's note is a second old.

One gap comes of keeping the vouch. A node that is vouched for while its notaries are down begins a lineage that they know nothing of. If its disk from that moment is put back before they have heard of the new one, and the peer that it started from is down, they prove it.

## How it was tested

`TrustPropertyTest` runs the real rules with copies from any moment, twins and broken links. Of eight weakened rules it catches six in its 90 seeds: a promise too few, showing before the note, no wait for a twin's lease, old notaries not told of a change, an old run's notes taken, and counts used again.
`NotaryTest` has the other two. At first it missed the promise too few, since every start could reach all its notaries.

The simulation's seeds run the notaries inside whole nodes, wherever they have four or more. Their voters are still stand-ins.
