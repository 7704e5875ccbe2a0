# A notice board that the whole fleet reads

**Problem.** A space has three replicas, however many read it. The goals are that no node is above 1.5 times the mean, and that posts are no slower with ten times the readers.
[The first attempt](many-spaces.md#a-board-that-the-fleet-reads) spread the links and took the leases from observers. It left the replicas with 2.5 times the bytes after a post with a file.

The figures are from `blindrelay bench board`, with 2,400 tablets. Six runs began 48 s apart on one 32-core VM that ran nothing else, with both changes below off and on in turn. So up to five overlapped.
Only the cache acts in the step with a file, and only the pacing in the step with 1,200 online, so each table is one change's own gain.

## A cache of parts at the gateways

| Option | Verdict |
| --- | --- |
| The gateway answers from its cache | On paper. It would need each space's rights and erasures, and it decides nothing. |
| The gateway names what it has in each request | On paper. A replica picks a stream's parts, so an idle sync would carry every cached id of its spaces: 4 KB for 32 MB. |
| A dictionary for each link between nodes, as in HPACK | On paper. The replica would still read each part for each reader, and memory would grow with the number of nodes. |
| Popular files are not streamed, and the gateway caches the replies to `Get` | On paper. It costs each reader two more round trips. |
| The replica always names a popular part, and the gateway fetches what it lacks | On paper. It needs a queue for each session, and timeouts. |
| **The replica remembers when it sent each gateway the part, and each request says how far back the cache goes** | Kept (86059aaa). |

That one number covers eviction, expiry, a restarted gateway and a gateway of 0.3.0, which sends none. A wrong belief costs the device a round trip, and the gateway then claims nothing older.
The gateway hashes what it keeps, since one replica's damaged copy could otherwise be served in another's name.

| All sync after a post with a 2 MB file | Without | With |
| --- | --- | --- |
| The busiest node against the mean: CPU | 1.83, 1.88, 1.78 | 1.39, 1.37, 1.39 |
| Bytes written | 2.42, 2.56, 2.36 | 1.13, 1.15, 1.13 |
| All nodes' CPU, s | 22.6, 23.5, 23.2 | 15.4, 16.5, 16.4 |
| All nodes' bytes, GB | 8.3, 8.3, 8.4 | 5.0, 5.0, 5.0 |
| Parts that were named and not there | | 0, 0, 32 |

The 32 are as many as one reader's file has. We take it that its reply overtook the one with the bytes.

Our first trial had 600 tablets on four busy cores, and seemed to fail: 1.66 for CPU and 1.72 for bytes. At that size the 50 writers are a twelfth of the fleet, and take the board's replicas as their gateways.
The first 32 sends also count for more. With no board at all, 150 ships fell so unevenly that one node had 1.3 to 1.6 times the links. With 900 tablets the figures were 1.48 and 1.46.

**Items are not cached,** so when the only news is text or grants, the replicas still write 2.3 to 2.5 times the mean. For 50 posts that is about 15 MB a replica. By arithmetic, naming each small item would give 1.7,
since two replicas must list its id to each reader anyway. And an erased bundle keeps its id while its bytes change, so the replica would have to read and hash it for each reader.
The cache's effect on the storms was not timed by itself.

## Pushes to a crowd

The first attempt had timed posts beside 100 readers who stay online. With 1,200, a post took several times as long. Its shard sends every push in one task, and each reader then reads a quorum to confirm it.

| Option | Verdict |
| --- | --- |
| Leave the confirming to the next whole sync | On paper. A tablet would show "Syncing" for as long as anyone posts. |
| One push for each gateway, which copies it | On paper. It saves the pushes, and leaves the signed answers. |
| Pace the whole items | On paper. A replica would hold them for many seconds, past an erasure. |
| **Above 512 watchers at a replica, name only the newest item, to 510 of them a second** | Kept (8e7074bd). A reader's one read fetches and confirms all that was posted since its last turn. |

| 1,200 readers stay online | Without | With |
| --- | --- | --- |
| A post, p50 in ms. With nobody reading it is 12 to 21. | 192, 61, 44 | 17, 14, 14 |
| The slowest of 30 | 594; 1,259; 235 | 167, 25, 28 |
| Until the last reader has it, p50 in ms | 430, 271, 146 | 1,472; 1,492; 1,561 |
| The busiest node's CPU against the mean, over ten such deliveries | 1.69, 1.55, 1.67 | 1.51, 1.42, 1.49 |
| All nodes' CPU meanwhile, s | 7.1, 3.5, 3.0 | 14.8, 15.8, 13.6 |

**The price** is the third row, which by arithmetic grows to 20 s with 15,000 readers. The last row is worse too. Each post there follows the last one's delivery, so the unpaced ten came within a few seconds, and shared their confirming reads.
The readers ran in the writers' process, so some of the unpaced posts' delay may be theirs and not the servers'. Nothing was run with more than 1,200 online on one board.

## Posts beside readers who keep syncing

With 10 readers on 600 ms links a post takes 403 to 513 ms, and with 100 it takes 669 to 701. Neither change moves that, and **the goal is missed.**

A reader completes on an answer that left the replica a one-way trip earlier, and the replica learns of it a one-way trip later. P4 forbids an ack before the reader completes, and the replica cannot tell when that was.
With few readers a post often meets only the rest of one lease. With many it always meets a new one. So the wait rises to the slowest reader's round trip, and then no further.

| Option | Why not |
| --- | --- |
| Leave the board out of "up to date" | It weakens P4. |
| Give leases on a busy space only every few seconds, all at once | Posts would wait as little with any number of readers. But with 3 s, every port sync would take 1.5 s longer on average. |

Readers who stay online do not wait for that ack, since a push follows the fsync.

## Checks

Two thirds of the seeded runs now take every part for popular, and a third pace their pushes. 800 fresh seeds had 4,774 parts filled in from a cache, and 6 that were not there.

One of them failed, 300005073, which had both off. The fault was the check's. A sync had a complete round that was too late for its lease, then fetched the parts of an attachment whose header it held, and ran out of time.
Its "current as of" was true of that round, but the check demanded that the attachment be saved too. It now leaves out those that were completed after the round that the result names.
