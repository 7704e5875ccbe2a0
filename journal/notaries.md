# Notaries

## The problem

A rebooted node could not show that its disk was no older copy, so it needed both other replicas. A reboot just after a death, or a power cut with one node missing, stopped partitions until the operator vouched.
Two old folders that were put back together passed for intact. A rule about a day of idleness caught a few such copies, and stopped every cluster that had been off for a day or had wrong clocks.

The idea is from a study that the project was given, not our own: other nodes note each fsync before anything that rests on it is shown. [The manual](../docs/internals/restarts.md#notaries) has the rules as built.

## Which nodes, and how many

The first build, b346b6fe, had the study's three notaries, of which two note and two prove. We did not take it: two deaths at once stopped every node that had both as notaries, also in partitions that kept a quorum.

| Option | Two deaths at once | Notes for each fsync | Verdict |
| --- | --- | --: | --- |
| Three, two note and two prove | Stop bystanders | 2 | Worse than 0.5.0 |
| The same, but never peers | Stop them for 30 s, while they catch up | 2 | Still worse, and small clusters have no such nodes |
| Give the proof up, and go on with none | Stop nothing | 2 | Unsound: the dead two return, and prove a copy from the moment that they died |
| Five, three note and three prove | Stop nothing, from six nodes | 3 | A third more notes, and three must be near |
| **Up to five, any two note and all but one prove** | Stop nothing, from five nodes; nor do three, from six | 2 | **Built** |

A proof only has to meet the two that noted. Notes come by the hundred each second and a proof once a reboot, so the large quorum belongs to the proof. And a proof that fails costs only what every reboot cost before, while a note that fails stops a running node.
The price is that two missing notaries stop a proof. With all other nodes as notaries, any two missing would; with five of twelve it is 10 pairs in 55.

**Four nodes that all hold data have none.** If A and B go on when C and D die, then C, D and a copy of A from that moment have the very bytes of a power cut with B missing. So four nodes can serve through one of the two, never both, and they keep what they had.
An operator who keeps a fourth node without data has chosen the power cut. The same argument covers a node that lost power 20 s early (jackstay-3): from five nodes it needs no command, and on four it cannot be had.

**A node that is alone in its zone has none,** but for that same choice, since each write would cross between sites twice. One neighbour in the zone counts twice, so that it notes alone.

## Where else we left the study's design

| Question | The study | Built, and why |
| --- | --- | --- |
| A zone's storage goes back as a whole | Cannot fool notaries in other zones | It can fool near ones. So far notaries and peers get a note every second, and any of them can refute. What is left is a rollback of a node and its near notaries by under a second, or with none of those in touch. |
| Three nodes | Two notaries, of which one must note | None. Both would be needed for a proof, and with both the node can catch up anyway. |
| No proof comes | The node waits | It catches up where it can. The first build did so only once all its peers answered, so two nodes missing after a power cut could have stopped partitions that 0.5.0 served. Catching up ends the chance of a proof, so it waits while nodes are still coming back. |
| The upgrade | The voters record a switch | No switch. A node starts with no notaries, and takes only nodes that have taken a note. 0.5.0 takes none. A first set must outlive two deaths by itself. |
| A notary that lost its store | Answers that it knows nothing, which counts | It abstains. |
| The watermark covers the voter's pledge | Yes | No. Ratis shows its log without our group commit. So after a power cut with a voter down, syncs go on and the map waits for a vouch. |
| Fences, `cluster vouch` and `last-fsync` | Deleted | Kept. See below. |

A proof leads into the path that the mark in shared memory already had: the replica resumes in its old incarnation. So fences, moves and the revocation list needed no new argument, only the same two facts: nothing shown is lost, and the predecessor shows nothing more.

A tester found two faults in the first build. A store of 0.5.0 has no watermark, so nobody was asked about it, and two folders from before the upgrade gave a false "up to date" (jackstay-1). Every store that is not known to be old is now asked about, with an empty watermark if it has none.
And a proved replica that waited for an unproved peer had no phase that `cluster status` knew, which then named only the loss of data (jackstay-2).

Another got a false "up to date" after a downgrade (halyard2-1): 0.5.0 resumed from our mark and sent no notes, so the notaries proved a copy from before it. Now a node makes the folder `superseded/` before its store first names notaries. 0.5.0 checks no version, but will not start beside that name, and its other commands and backups never look at it.
Its message is wrong, and says to delete it. So it is a folder, which a plain `rm` refuses, with a warning inside. An operator who deleted it all the same had the old fault, so the store itself now keeps 0.5.0 out: from its first notaries on, the row that names its last fsync begins with a zero in two bytes, which 0.5.0's decoder refuses before any replica starts.
A mark in memory that 0.5.0 cannot read would only have made it catch up, and a vouch or a fence can do that past a peer. The folder stays, since it ends the process, where the row makes it retry and report a bug.

The chaos test found one more. A refuted store kept its old watermark in its row until the tick after it had caught up, so a power cut in those 250 ms had it refuted again, and it took no vouch.
The row now drops that watermark at the refutation, which the node's folder keeps until it has caught up.

**A wrong guess.** We blamed four failing stories of stopped partitions on the stall. Their seven nodes had two partitions that shared two nodes, so they failed for 3 of 8 seeds with no notaries too. On eight nodes they pass 16 seeds of 16, with and without.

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

**Second: notes have links of their own, which are read while a round waits.** The host disturbed all six runs of `busy-small.json`, so they compare nothing: p99s of 61,714, 28,573 and 5,050 ms without, and 6,430, 2,508 and 2,380 with.
The two better runs with notaries had live acks of 134 and 140 ms at p50, and 574 and 582 at p99. We then cut that workload to 6 servers, 400 devices, 150 returning and 120 live, with no faults:

| | Without | With |
| --- | --: | --: |
| Returning device, p99, ms | 1,200; 1,154; 1,197 | 1,151; 1,179; 1,126 |
| Live ack, p50 | 120; 120; 111 | 115; 115; 121 |
| Live ack, p99 | 507; 495; 473 | 489; 475; 482 |
| Server CPU a device, ms | 124; 125; 116 | 163; 167; 142 |
| Fsyncs a device | 25; 25; 25 | 102; 98; 100 |

So the waits were as before, for a third more CPU and four times the fsyncs.

**Kept: a note goes to two notaries, and those that nothing waits for share a later fsync.** We did not time the two apart. `busy-small.json`, on a host that held the CPUs up for the seconds shown:

| | Without | With |
| --- | --: | --: |
| CPUs held up, s | 181; 98; 9 | 43; 73; 26 |
| Returning device, p99, ms | 19,847; 6,822; 7,151 | 4,087; 3,170; 3,391 |
| Live ack, p50 | 954; 248; 170 | 185; 144; 153 |
| Live ack, p99 | 9,829; 5,433; 4,817 | 1,326; 866; 1,264 |
| Server CPU a device, ms | 172; 144; 120 | 166; 158; 150 |
| Fsyncs a device | 11; 14; 14 | 45; 49; 48 |

These show no added wait, and no more than that: all six are slower than the 1,900 ms of a quiet host, and we do not know why those without were the slowest. The quietest pair has a quarter more CPU.
The floor is three fsyncs for one, the node's and two notaries', unless a notary's own round shares it. We have 3.4.
`port-dense.json` was not timed. Its four full nodes have no notaries, and only tell their peers once a second. So the cost on a full node that has notaries is not known.

With the first build, on six nodes in three sites, 80 to 150 ms apart, one run each: a live ack took 204 ms at p50 without notaries and 207 with, and 358 and 369 at p99.

The other design, in which only a node that stops cleanly leaves its count, was not built. It cannot serve through a power cut.

## What serves now

Sixty tablets edit on twelve nodes, with no operator. One run each; the figures for 0.5.0 are the study's.

| Event | 0.5.0 | Now |
| --- | --- | --- |
| A node dies, and another reboots 10 s later | Waits | No tablet waits 30 s later |
| A power cut, and eleven return | Waits | The same |
| Rolling reboots, each as soon as the last node listens | 34 s | 8.8 s, over six reboots |
| The first two, with thirty tablets on three nodes and a drained fourth | Waits | No tablet waits 30 s later |

These shared four cores of an overloaded machine, where healthy edits had a p99 of up to 1.7 s. Both power cuts ran twice. Beside other tests on those cores they missed the trial's p99 of 2 s for edits afterwards, with 2.4 s on twelve nodes and 7.5 s on four. Without those it was under 0.1 s.
A rolling upgrade of five nodes from 0.5.0 failed none of 56 syncs.

Rolling reboots first took 11 s. The rebooted node had been fenced, and asked for the lift only after it had waited out the leases. It now asks while it waits.

## What cannot be had

- **Three nodes beside a death.** If A and B ack, B dies and A goes back, A and C have the bytes that they would have with no edit.
- **Four nodes that serve through both a power cut with one missing and two deaths,** as above. A cluster of three has four while one is replaced, so a node that has been told to leave is no notary.
- **A copy of everything,** which is K4. It looks like a power cut, and now passes at any age.

## A proof that comes late

After a power cut one node stays down and another boots slowly (halyard2-2). Nodes that had both as notaries gave up their proofs after 20 s, to serve the partitions that they could, and the dead node's partitions then needed a vouch.

| Option | Verdict |
| --- | --- |
| Wait longer | Whole partitions wait with it, and some boot is always slower. |
| Take a late proof as a vouch | Unsound. An earlier start from the same store may have caught up in one partition and acked there. Notaries overlook a lineage until it has caught up in all, and only the incarnations tell. |
| Resume on a late proof | Unsound by itself. The old notaries note nothing of the new lineage, so they would prove the same copy again, and it would resume the same incarnation. |
| **The same, once two notaries have noted the old lineage's end** | Built, as `LateProof` |

The end is the watermark that an ordinary proof would have gone on from. The store first fsyncs it as what it was found with, or its own note would refute it at the next start.
A replica claims no incarnation until all its peers answer, so one that waits for the dead node has changed nothing, and only has to keep its note of its last vote.

On six real nodes, with one 45 s late, no partition waited 9.8 s after its start, in one run. Six stories of seven nodes failed without it, as did 4 of 12 seeds of `SlowBootPropertyTest`.
The random run of `TrustPropertyTest` caught a proof with too few promises, but not a missing end or a missing wait for a twin, so a story there has those two. It does not help a process that restarts before the proof comes, or a store that had not caught up when the power failed.

## Open

**A fence at a power cut (halyard2-3).** With one of three voters missing, the other two cannot trust their disks, so nobody lifts it. The status named only `cluster lost`, and now names the vouch.
To need no command, the notaries would have to note each pledge and each append to Ratis's log before it is shown. That was not tried.

## Why fences stay

Only the rule about a day of idleness, with `last-run`, could go. The rest does what notaries do not:

| Stays | Because |
| --- | --- |
| Fences | Three nodes, four full ones and a node alone in its zone have no notaries, nor has a cluster in mid-upgrade. And a fence lets an old disk catch up from one peer, which no proof can. |
| `cluster vouch` | For those same clusters, for two missing notaries, and for the voters |
| `last-fsync` and the folder's stamp | They refuse a wrong vouch where there are no notaries. A peer's note is a second old, and they are exact. |

One gap comes of keeping the vouch. A node that is vouched for while its notaries are down begins a lineage that they know nothing of. If its disk from that moment is put back before they have heard of the new one, and the peer that it started from is down, they prove it.

## How it was tested

`TrustPropertyTest` runs the real rules with copies from any moment, twins and broken links. Of eight weakened rules it catches six: a promise too few, showing before the note, no wait for a twin's lease, old notaries not told of a change, an old run's notes taken, and counts used again.
`NotaryTest` has the other two. At first it missed the promise too few, since every start could reach all its notaries.

It also kills any two of a node's notaries at once, in four layouts, and demands that the node never shuts and that all but one then prove it.

The simulation's seeds run the notaries inside whole nodes, wherever a cluster has them. Their voters are still stand-ins.

## The cost on starved nodes

These are three alternating runs of `busy-small.json` at 97133ea1 and its parent, with no violation. The hypervisor took 5 to 17% of the machine, so the servers were overloaded in most.

| | Without | With |
| --- | --: | --: |
| Returning device, p99, s | 14.2; 16.9; 6.5 | 25.0; 22.5; 3.5 |
| Live ack, p50, ms | 314; 465; 221 | 504; 693; 191 |
| Server CPU a device, ms | 172; 164; 150 | 207; 203; 180 |
| Stolen, percent | 12; 14; 10 | 11; 17; 5 |

The waits follow the stolen time, and compare little. The CPU is a fifth to a quarter higher in every pair, so the notes do not vanish into a full node's rounds, as we had hoped. **The bound of 15% is not shown to hold.** [A later look](notes-past-the-rounds.md) found where it does not.
