# Reads whose cost follows what is new

**Problem.** A whole sync asked about each space in full: its id and three cursors, 160 bytes. That was fine for three spaces.
A desk with 5,000 sent 0.8 MB every 25 s, and held leases on the whole fleet while it did. A popular space also drew
the fleet's connections to its three replicas.

Unless a table says otherwise, each figure is one run of real processes on four cores of a busy machine. Trust bytes and counts more than times.
"Before" is 9ef06453, or 6f898c08 for the fleet workloads.

## Asking about many spaces

| Option | Verdict |
| --- | --- |
| A cursor in each partition's feed | On paper. It is the only one whose cost has no term for the number of spaces. But the device would keep a second kind of cursor, which every change to a space's state must spoil: a freed space, a lost mark, a doubted item. The feed knows nothing of damage. A lease would cover spaces that nobody has named. And the replica scans every space that has grown, whoever reads it. |
| The replica remembers each device's list | On paper. It saves the last 11 bytes a space, for memory at the replicas and a full read after each restart. |
| One hash of the set, from the Merkle roots | On paper. It would hold at all three replicas, but moves no cursor, brings no receipts, and fails for a space that is not followed. |
| Short asks, which the replica expands and answers at once | On paper. It saves a round trip when there is news, but needs a second path for listings, streams and receipts. |
| **Short asks, answered only by "these have changed"** | Kept (f04755fd). |

The last is a pure abbreviation. The signed digest covers whole ids and cursors, so "unchanged" says exactly what an empty
listing said, and the argument for P4 is the old one. It has one fallback for every failure, which is the old read. That
includes nodes of 0.3.0: their gateways route by the ask's first space and pass unknown fields on, and their replicas refuse an ask without places.

The digest was first cut to 16 bytes. It has no nonce, and a member chooses the ids that a cursor hashes, so about 2^64 tries beforehand would give two logs of one length with one digest. After a rollback, one could have passed for the other.
It is now a whole hash. By arithmetic that adds 2 KB to the idle syncs below, for 64 partitions at two replicas each. A nonce would cost no bytes, but would need an argument about how quickly an attacker can hash.

The cost is still linear, at a fifteenth of the slope. News costs a second round trip under the lease, so devices with under 64 spaces do not use it.

| Idle sync, four nodes | Before | After |
| --- | --- | --- |
| 5,000 spaces: bytes both ways | 908 KB | 54 KB |
| The servers' CPU | 170 ms | 45 ms |
| The device's thread | 650 ms | 270 ms |
| 300 spaces | 56 KB | 11 KB |
| The same at 64 kbit/s, with a round trip of 100 ms | Not up to date after 20 s | 3.1 s |
| With one of 600 ms | Gave up after 16 s | 3.2 s |
| 300 spaces, unfollowed | 294 KB | 11 KB |
| Unfollowed and freed | 113 KB | 42 KB |

The device still reads about eight rows for each space. A cache of which spaces are level was not built, since every write would have to spoil it.

**Unfollowing** cost more because no cursor covered the bundles, so each sync offered their heads to three replicas. But the old cursors
are places in the same log. Reading the access records on from there keeps what each replica had listed, and a rollback still shows.
Two cases remain dearer than following: a freed space, whose heads are asked about once on each connection, and a space that held
a pushed item which no read had listed when it was unfollowed.

Half of the seeded runs now ask briefly from two spaces on. We planted four faults, and each fails a story in `ManySpacesStoriesTest`.
Seeds 16 and 9 also catch the two that are kept as `planted/brief-*`: no lease on an unchanged space, and a space that is level with unlisted items.
A few hundred seeds did not catch the other two, which were to believe one replica of the quorum, and to skip the digest. Only the stories guard those.

## Which replicas, and which gateway

A brief ask needs all of a partition's spaces to be level at the same two replicas. So each device leaves out one zone, by its key (c44fc80e).
That helps devices with few spaces too, since a read then concerns 8 nodes of 12.

The gateway was a replica of the largest space if the device had never written, and ties went to the node that held most of its spaces.
Both favour whatever everybody follows. Now it is the inbox, and ties go to the two usual replicas.

| `busy-small.json`, one run each on 32 noisy cores, for each arriving device | Before | With all three changes |
| --- | --: | --: |
| Signed answers | 70.6 | 54.7 |
| Answers under a lease, each of which also takes a release | 62.5 | 44.4 |
| Frames | 655 | 632 |
| Server CPU, ms | 158 | 153 |

Most frames are therefore not reads. The 17 unsigned `List`s of the bulk could share a frame for each node; that was not built.

At first the same one of the two always streamed, even while it was down. Now it is whichever has been read further.

A surprise: three stories then failed, because the third replica never got a cursor. It was asked as well as the other two, and its answer came
after the round had ended, in every sync. By the code that could happen before too, and the stories' seed had hidden it. Now a third replica whose cursor is at the start takes the second's place, once.

## Observers take no lease

With short asks a desk would still hold its leases for about 100 ms, by its profile, and three desks would catch one ship's sync in a hundred.
But nobody hears the result of a timed sync as "up to date now": by the time it is shown it is a time in the past. So those syncs take no lease, and move only
`currentAsOf` (4bd11787). We weighed doing that only for devices with many spaces, which would have left a board's followers holding up its posts.

| Three desks follow 5,000 spaces, and 20 ships edit and sync | Ships' p50 / p99, ms | Leases that held up an ack |
| --- | --- | --: |
| Before, no desks, twice | 12 / 20 and 11 / 34 | 0 |
| Before, three desks | 11 / 223 | 18 in 30 s |
| After, no desks, twice | 14 / 40 and 15 / 27 | 0 |
| After, three desks, twice | 14 / 34 and 16 / 1,170 | 0 |

The 1,170 came with no lease in the way, while other programs used the same cores and disk. We did not find its cause.
Partial syncs had already taken the median from the 593 ms of a32073fe, a figure from an earlier study.

At the peak hour's rate, 160 devices brought 2,000 changes each to four nodes in 18 s. That was `head-office.json` cut down, with its 5,001 spaces and
unthrottled links, and all on four cores.

| Desks | Ships' first sync, p50 / p99, ms | From an ack to a desk's store, p50 / p99 / max, ms |
| --- | --- | --- |
| None | 150 / 491 | |
| Three | 134 / 578 | 31 / 731 / 1,232 |

The desks share those cores, so this cannot resolve a tenth. Two runs of the whole file, on 32 cores, were cut off at 190 s, before their reports.

A desk's status also walked all its spaces at each push. It now counts only those that were touched (aac57356). That was not timed by itself.

## A board that the fleet reads

600 tablets, 12 nodes. The figures for a32073fe are from an earlier study, with 800.

| The busiest node against the mean | a32073fe | After |
| --- | --: | --: |
| Links, with nothing to do | 2.9 | 1.6, and as much with no board; the board's three take 29% and not 61% |
| CPU, with nothing to do | 1.8 | 1.35 |
| CPU, after a post with a 2 MB file | 2.1 | **1.64** |
| Bytes sent then | 3.1 | **2.5** |

Three nodes hold the file, so each sends a third of it to the fleet. Only a cache of parts at the gateways can mend that. A gateway decides
nothing, so it would name the parts that it has, and the replica would check the reader and say "send your copy". [Another form of that](notice-board.md) was built later.

| A post, p50 in ms, with readers on 600 ms links | 10 readers | 100 readers |
| --- | --: | --: |
| Nobody reads: 18 | | |
| They stay online | 12 | 18 |
| They run one whole sync after another | 457 | 722 |

The last row is P4's price. Every read quorum meets every write quorum, so an ack must wait for each reader whose answer is on its way. More
readers make that certain and no longer likely, but one lease still bounds the wait.

## Live editors who run a whole sync after each edit

`live-whole.json` has 600 of them in 61 spaces each. **It is not met on one machine.**

| One run each on 32 cores | Acks' p50 / p99, s | Signed answers an edit | Server CPU an edit, ms | Busiest node against the mean |
| --- | --- | --: | --: | --: |
| Before | 9.2 / 28.8 | 17.5 | 21.5 | 1.38 |
| One zone left out, gateways spread | 6.6 / 24.6 | 12.2 | 19.9 | 1.38 |

We expected the servers to be full, and they were 80% idle. The devices used 58% of their 20 cores. Each edit is pushed to 74 devices, which
makes 10,000 fsyncs a second on the one disk that the servers use too. So our guess is that this run measures the simulator's disk.
A device now rests its disk for nine times as long as its last fsync of pushes took (dfb9ecdf). That has not been run at this size.

A third as many editors at half the pace, on four cores for everything, had acks of 125 / 1,001 ms before and 164 / 3,371 ms after all changes. Those cores were
the limit and the machine was busy, but it shows no gain. Answers fell by a fifth, and frames rose by 6%. We take that to be pushes of popular spaces, which
now cross a second link more often.

The workload also found a wrong word: a sync said that it had left out attachments, when a later partial sync had only begun to fetch one (d363c30f).
