# What one sync sends, and what can go

**Problem.** `busy-small.json` was to cost the servers 0.6 of 0.5.0's CPU with no longer a wait, and [the surge](where-the-time-goes.md) was to reach a p99 of 1 s.
[Tuning each step](rest-of-the-flat-path.md) had stopped paying, so we counted the steps, to remove some.

**Decision.** A gateway now [gathers replies](#gathered-replies), which saves writes and no CPU that we can measure. Having a slow node [put off the uploads that two others ack](#a-slow-node-that-a-quorum-needs) is built (9c8d1b9d, and in a1bc652e below), but **not taken**: beside the notaries one of the carriers' seeds failed, and we have not found out why.
**The goal for CPU is missed, at about 0.92.** The surge was not run again.

## Against 0.5.0

These are real clients with seed 830417, alternately on a VM of 32 AMD EPYC cores, at 65d4d66a and a1bc652e. There was time for two pairs and one, not three of each. None had a violation. Times are p50 / p99 in ms.

| | Server CPU a device, ms | First sync | Second sync | Live acks | Frames; answers |
| --- | --: | --- | --- | --- | --- |
| `busy-small.json`, 0.5.0 | 119 | 1,524 / 7,769 | 1,518 / 6,899 | 193 / 7,667 | 606; 58 |
| Again | 117 | 1,046 / 2,846 | 428 / 1,195 | 130 / 604 | 553; 47 |
| Now | 107 | 1,338 / 2,751 | 665 / 1,482 | 128 / 846 | 608; 56 |
| Again | 111 | 1,383 / 2,637 | 678 / 1,453 | 131 / 879 | 611; 56 |
| `port-dense.json`, 0.5.0 | 31.2 | 115 / 1,023 | 39 / 425 | 18 / 356 | 54; 6.2 |
| Now | 32.1 | 119 / **1,422** | 39 / 561 | 25 / 428 | 55; 6.3 |

The devices' CPU fell by as much as the servers' in `busy-small.json`, so even that gain may be the host's. Beside 0.5.0's better run, **the median waits and live acks' p99 are longer, and a device causes nine more answers.**
The simulated links have gained slow start since, which may explain it, but we did not show that. One pair cannot tell whether `port-dense.json`'s tail is worse.

## The count

This is one replay of `busy-small.json` at f5f191cf, with counters in the links and under async-profiler. It ran at 55% of its speed, with twelve nodes on four busy cores, so it has more rounds and pings than the real one.
Figures are for each arriving device, with its share of the live editors.

| Step | From devices | To replicas | Back | To devices | Signatures made | The least that the protocol needs |
| --- | --: | --: | --: | --: | --: | --- |
| Uploads and offers | 23 | 54 | 62 | 76 | 62 | One upload for each space that it wrote to, and two of the three receipts |
| Reads | 5.8 | 48 | 48 | 54 | 54 | 4.2 syncs at 8 nodes, or 34 answers |
| Releases | 9 | 47 | | | | One for each answer |
| Listings and fetches, with all bodies | 20 | 12 | 46 | 106 | | 3.2 MB, whatever the frames |
| Pushes | | | 90 | 118 | | One for each follower and upload |
| Pings, announcements and the feed | | 36 | 36 | 1 | | |

That took 450 writes to sockets, 305 reads, 84 rounds and 24 fsyncs. The nodes check about 75 signatures, by the profile.

| The profile | ms of 123 |
| --- | --: |
| Taking uploads: parsing, hashing, 7 ms of signatures, and the store | 21 |
| Receipts, of which signing is 1.6 | 5 |
| Answers, of which signing is 1.8; listings and fetches | 10; 3 |
| The gateway | 6 |
| Reading sockets, with TLS and parsing; writing them | 19; 17 |
| The disk's thread | 8 |
| The compiler and the collector | 7 |
| Waking, and looking for stuck workers | 8 |
| Chores and membership | 4 |
| The rest, none over 1.5 | 15 |

**The floor.** An earlier study that the project was given put the work itself at 53 ms of 110. We also ran the replay with rounds of 200 ms, which share every wake-up, fsync and write about as far as they can be shared.
It cost **78 ms against 99**, though late leases and repeated uploads added a third to its frames. So no way of packing the same work seems to reach 0.6.

## The steps that we looked at

The replays in this table are single runs of 07acfbb3, two side by side on a quiet VM of 32 AMD EPYC cores. That commit has their switches and their script.

| Idea | Result |
| --- | --- |
| Asking briefly about few spaces too | By count: a device's 17 spaces lie in about 15 partitions, so it sends as many asks to the same 8 nodes. Any news costs a second read. |
| Not asking about a space that is watched | By count: a push promises nothing, so P4 still needs a lease at two replicas. Moving that lease to the gateway means that each receipt waits for the gateways of its space's followers. That adds about 360 frames to save 53. |
| One signed answer for many spaces | A node already signs once for all of a read's spaces. All signing is 3%, and [one signature for a round](rest-of-the-flat-path.md#the-full-forms) gained under 1%. |
| Sending an upload to two replicas, and letting the third pull | Built. The replay never finished, and we did not find out why. By the profile it saves at most a third of 5 ms of receipts, and their frames, and adds the pulls. An ack would wait for the slower of two. |
| No release unless a writer waits | Argued: it saves about 35 writes, and each writer that meets a stale lease waits two more rounds. |
| Rounds of 45 ms | 94 ms against 99, on a host that ran a tenth slower by the replay's own CPU. Live acks went from 104 / 388 ms to 168 / 648. |
| **Gathered replies** | 99.8 ms against 99.1. First syncs took 793 / 1,916 ms against 803 / 1,894, and live acks 106 / 406 against 104 / 388. Kept, for the packets. |
| Pushes of backlogs also wait between nodes, and standbys probe later for them (a8d74ef2) | With gathered replies, writes fell from 450 to 345: those to devices from 164 to 108, and those between nodes from 286 to 237. The profile's writing fell by 0.7 ms. Not kept, since it delays followers by up to 200 ms more. |
| Not reading the mount table twice a second | 1.1 ms in the profile above. Kept. |

**Our wrong guess** was that a write costs its share of the 17 ms, or about 25 µs and as much again to read. A quarter fewer writes saved a twenty-fifth of that time. [An earlier trial](live-acks.md#every-option) had found the same:
a round's first write pays for the cold caches, and bytes pay for the rest.

## Gathered replies

A reply that the device cannot act on stays in its link's queue for up to 50 ms, until one follows that it can, or 16 KiB have gathered. That is an answer or a receipt short of a quorum, and a third receipt.
The push of a bundle with several changes waits up to 200 ms, which the device takes off its own wait for an fsync.

It is kept since [a packet costs far more between machines](busy-at-full-size.md#the-first-run) than on loopback, and at full size rounds already merge the writes between nodes. That gain is **not measured**.

**P4 is untouched.** No frame is dropped, changed or reordered, so a device sees only a slower link, which the protocol must bear anyway.
A lease is counted from the device's request, so a reply that waits can make a round late, and never early. No receipt is signed sooner. A gateway of 0.5.0 passes the mark on a push along unread, and a device of 0.5.0 ignores it.

The simulation's sockets hold replies the same way. That shifted its dice, and five checks failed:

| Check | Cause | Now |
| --- | --- | --- |
| `StoppedPartitionStoriesTest` | Its "healthy" space could lie on the two nodes that it stops. | It chooses one that does not. |
| `ResentEditStoriesTest` | It could silence the replica that streams the download. | It silences only the round that reads every replica. |
| `SavedPropertyTest` | Sixteen seeds did not meet every case. | It goes on until they have. |
| `CrewStoriesTest`, six tablets on 128 kbit/s | In one of 14 throws, two tablets' round trips outlasted the longest lease behind the others' bytes. They rightly said "current as of". | **Weaker:** such a tablet may sync once more. The bound on bytes covers both syncs. |
| Seed 350000011 | A restored tablet sealed an edit twice, and was removed. The removal kept the first bundle, which was not acked yet. Another tablet had the second, and reported the edit as held. | **Weaker:** an edit may be reported as held while another bundle of it, which the removal keeps, is neither acked nor on the device. |

At a1bc652e, seed 2100000007 also stalls. A move is called off, and its joiner dies for good. Two replicas then wait for it after a restart, and the simulated operator never declares it lost.
A later reading of its trace found the wait right, and the move's end beside the point. The move began 0.6 s after the founding, and neither replica had ever voted. Such a store is also what is left of a lost one, so both waited for a confirmation, got it, and then
read every other node, as [a restore must](../docs/internals/restarts.md#catching-up). The simulated operator confirms for blank stores, but declares a node lost only for lost disks. We left that check as it is, so another such seed would fail.

At b43f55ae, seed 900000090 fails the check of the last row above. Its tablet is restored, seals two edits again and is demoted. Its sync takes access records only, so it lacks the first bundles, which the demotion keeps, and reports both edits as held.
The check allows that only while such a bundle is not acked. We left it as it is.

## A slow node that a quorum needs

In the surge a receipt took 74 ms. Leases account for 14 of those and the fsync for 3, so the rest is a queue at some shards. With one node dead, a quarter of a slow node's uploads need it, and they queue behind the three quarters that do not.
So we had gateways mark an upload that two quick replicas will ack, and the slow node put those off. Each space's uploads keep their order.

Such uploads count against no window at the gateway. Past 8 MiB of them it sends that node no more, and the node copies them from its peers.
No promise depends on this: a replica signs only for what it has stored and fsynced, and could always be late or miss an upload. A node of 0.5.0 ignores the mark.

These are replays at 07acfbb3 of a small fleet like `port-dense.json`, on twelve nodes. One is dead, and another runs for only so many milliseconds at a time. Each pair ran at the same time, on the same cores. The figures are first syncs' p99 in ms.

| The slow node runs, and is stopped | Machine | Without | With |
| --- | --- | --- | --- |
| 5 and 7 ms | Quiet | 143; 137 | 147; 142 |
| 5 and 12 | Quiet | 153; 135 | 155; 134 |
| 5 and 55 | Busy, at a lower load | 700 | 491 |
| 5 and 85 | The same | 534 | **784** |
| 2 and 40 | Busy | 2,008; 2,825; 705 | 1,511; 799; 695 |
| 2 and 70 | Busy | 15,393; 17,026; 11,841 | 4,753; 14,064; **13,444** |

So it changes nothing while the slow node keeps up. Once that is full it was better in five pairs of eight, level in one and worse in two, which is **weak evidence**. The replay's devices also take 5 s to repeat a lost upload, which a real one does not.
Never sending such uploads gave 160 and 214 ms in the first two rows, on a slower host, and was not kept.

**A second wrong guess** was that a node at 0.3 of its speed would fall behind. It works in fuller rounds then, and kept up. So a node's CPU in a light storm overstates what it needs in a heavy one.

## Leases

A slow reader does hold up its spaces' writers, and we found no way around that under P4: every quorum that can ack has a replica that the reader has leased, and only the reader knows that it has finished.
In the surge that was 0.6 stalls of 143 ms for each device, at two replicas each, or about a ninth of the mean wait. Three ideas were only argued:

- **Shorter first leases** bound the stall, but more rounds then come late, and are repeated when the servers are full.
- **Asking a slow node first,** and the others once it has answered, would free the reader's other spaces. It adds a hop to those reads.
- **Refusing a read that has waited longer than its lease** in a gateway's line saves its useless leases, but that round also fetches the news.

## What stands in the way

Three replicas each parse, hash, check and store every upload, and each read needs 8 of 12 nodes. The rest is spread over code that runs once or twice between sleeps.
What could still lower it costs a promise or a wait: checking a signature on one node and not on three, longer rounds, or fewer whole syncs by live editors.
