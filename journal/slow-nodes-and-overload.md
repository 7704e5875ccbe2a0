# A node with a slow CPU, and live edits in an overload

Both goals had been [missed](thaws-and-live-edits.md): 2.7 s for the syncs that a slow node catches, and 1.8 to 3.0 s for live acks in an overload.
The trials' switches and tools are in 8bd44a8b, which the next commit reverts. One tool records every frame of a slow sync. Another runs many storms, with all checks, on copies of one set-up.
A third is a replay whose devices can change their gateway.

## Where syncs wait beside a slow node

| Where | Evidence |
| --- | --- |
| **At the slow node as their gateway** | In a quiet run of `slow-cpu.json`, it was the gateway of 23 of the 30 slowest syncs. No step was long. Each of about eight took 50 to 200 ms. |
| At the slow node as a replica | In a disturbed run, one gateway timed its replies at 527, 1,324, 412, 54, 114, 123 and 364 ms. A spared node is sent only uploads, which were not timed. So the verdict lapsed after 500 ms, and the next listings and offers waited behind those uploads. |

So a node can double its own devices' waits while its replies stay under the 150 ms at which it is spared. It cannot find that out alone, because every peer seems slow to it.

## Two attempts

Both time uploads at a slow node, and have each gateway tell such a node so in its requests.

These are single runs with real devices and seed 70913, in this order, on a 32-core VM beside the overload's runs below. None had a violation.
**The host disturbed the first two:** the devices cost 189 ms of CPU each, against 150 and 140 later.

| `slow-cpu.json`; p99, ms | All first syncs | Those caught | Live acks | Moves a device |
| --- | --: | --: | --: | --: |
| Unchanged, with no fault | 7,113 | | 5,608 | 0.05 |
| Unchanged | 5,116 | 4,444 | 2,013 | 0.13 |
| 1. A node that most gateways spare refuses new devices | 461 | 553 | 129 | 0.00 |
| 2. It is spared from 100 ms, and until it has been under 50 ms for 500 ms. It sends running syncs on too. | 296 | 382 | 85 | 0.07 |

The first attempt moved nobody, and yet met the goal. So **much of the old 2.7 s was probably the host**, which had disturbed that run too.

Ten replays on four busy cores, with one node at a sixth of its speed, gave 0.6 to 3.0 s with no order among the variants. The replay took the cores that the other nodes needed.

### Against false alarms

The second attempt would take any collection of 100 ms for a slow node. What was kept differs from it in these ways.

| Rule | Why |
| --- | --- |
| Two replies in a row must be late enough for a hedge | Argued: a pause delays one, and a standing queue all. |
| The node's quickest reply is taken off, and four fsyncs off an upload's | Argued: otherwise a far zone, or a node among equally slow disks, would lag for good. |
| Two other nodes must have just replied | Without this, `SlowNodeStoriesTest` moved three devices when all nodes were equally slow. The median was the gateway's own replica. |
| A gateway whose own line has stood for 300 ms finds no lag | In an overload the third replica always trails, since no quorum waits for it. One replay with the second attempt finished 25 devices a second, beside 31 without. |
| No sync moves while it holds a lease, or if its round trip is over 200 ms | Argued: the lease would hold up its shipmates, and a far device would lose more in the handshake. |

### The kept rule with real devices

These are single runs of 829c147a, which has the throttle below too. They ran in this order on a quiet 32-core VM, with seed 81427 and saved set-ups. None had a violation. Times are p99, in ms.

| | All first syncs | Those caught | Second syncs | Live acks | Server CPU a device, ms | Moves a device |
| --- | --: | --: | --: | --: | --: | --: |
| `port-dense.json` | 406 | 519 | 223 | 125 | 32.1 | 0.08 |
| `busy-small.json` | 2,061 | 2,385; 2,004 | 940 | 462 | 102 | 0.03 |
| `slow-cpu.json` | 291 | **406** | 141 | 140 | 28.2 | 0.05 |
| The same, with the gateway of c94e8b75 | 593 | 680 | 364 | 156 | 29.2 | 0.01 |

There was no time for a storm without a fault, but 406 ms is within the goal whatever that takes. **The old gateway meets it too on a quiet machine,** and one pair does not prove the gain.
The first two rows had no control. Their syncs and server CPU are no worse than [fbc95dbe's three runs](side-by-side-storms.md#fbc95dbe-against-a1e1cdab). Live acks in `port-dense.json` are above those runs' 78 to 116 ms.
The devices cost 166 and 505 ms, which is also above them. I did not find out why.

## Where a live edit waits in an overload

A live edit's put and leased read overtake the bulk at a shard. But the read often names an item that must then be fetched, and that fetch waited 0.3 to 1 s behind up to 8 MB of uploads.
The lease ran out meanwhile, held up the shipmates' receipts, and the device's next edits queued behind the repeated read. Each time that the replies were quick for a moment, the gateway filled 10 to 26 places.

These are replays of `overload/90-a-second.json` with seed 11, with three nodes on one core of a busy machine. A run has about 85 edits, so its p99 is its slowest.
The machine's speed moved by half between runs, and the replay's one thread was at times nearly full.

| Variant | Live acks' p99 in each run, s | Devices a second |
| --- | --- | --- |
| Unchanged | 2.3, 4.5, 16.5, 5.8, 8.6 | 39, 33, 20, 29, 32 |
| A second link to each peer, for what a shard calls urgent | 3.0 | 39 |
| That link for every request of a live sync, and all of those urgent | 2.3, 2.9 | 37, 33 |
| All of those urgent, on one link | 2.5, 4.0, 10.9 | 36, 29, 29 |
| A window of 512 KiB | 2.6 | 27 |
| (a) Two places, a window of 256 KiB, those requests urgent, no waiting in rounds, and two handshakes a round | 0.9, 1.1, 2.4 | 39, 43, 29 |
| (a) with the second link | 1.1 | 36 |
| (a) with 64 places | 2.3, 2.7 | **29, 22** |
| (a) with a window of 8 MiB | 1.9, 3.6 | 41, 30 |
| (a) with no more requests urgent than before | 1.5, 1.8 | 40, 29 |
| (a) with rounds as they were | 0.5, 1.9 | 44, 29 |
| (a) with eight handshakes | 0.8, 2.4 | 39, 30 |
| Places and window narrowed at any backlog, with those requests urgent | 1.5, 2.3 | 34, 31 |
| Narrowed only while a line stands, with those requests urgent | 1.5, 1.3, 3.0 | 19, 31, 36 |
| **Narrowed only while a line stands** | 1.1, 1.1, 1.6 | 34, 37, 30 |

**The second link gained little in these replays.** It leaves the leases of other devices, and the long rounds, as they are.
The window and the places work only together. With a small window alone the replies are quick, so the gateway admits everybody, and throughput falls by a quarter.

Fixed narrow limits are no good either. In a replay that the nodes could serve, they gave a p99 of 1,410 ms, against 404. So `Throttle` narrows both only in an overload.
Photos' bytes are counted apart, so that they cannot starve text in a narrow window, and their own share narrows with it.

Then that code (829c147a) ran beside the old gateway, each on a core of its own.

| | Before | With `Throttle` |
| --- | --- | --- |
| Live acks' p99, s | 4.9, 5.2, 2.1, 4.8, 8.5 | 1.7, 0.9, 1.9, 3.2, 1.7 |
| Their median | 0.7, 1.1, 0.4, 0.9, 1.0 | 0.2, 0.1, 0.2, 0.7, 0.3 |
| The slowest that was due after second 2.5 | 3.3, 3.6, 1.1, 2.9, 8.5 | 0.3, 0.6, 0.3, 1.3, 1.2 |
| Devices a second | 33, 34, 36, 30, 30 | 37, 41, 36, 29, 30 |
| With nodes that 48 devices had warmed: live acks' p99, s | 3.8, 8.2 | 1.1, **5.9** |
| Devices a second | 50, 35 | **43, 31** |

On cold nodes, what is left is mostly in the first two seconds, before any line stands. The compilers of all three were then at work for four fifths of the time, on the one core.
Warm nodes paid 10 to 14% of their throughput. I take that for smaller batches, but did not count them.

**Real devices fared worse,** in the only four runs that I had. Those nodes finished 15 to 21 devices a second, so the overload was four- to sixfold. None had a violation.
While the host disturbed them, live acks' p99 was 22.7 s unchanged, and 9.6 s with limits narrowed at any backlog. Afterwards it was 5.2 s with fixed narrow limits, and 4.4 s with the second link for live syncs.
So that link is not ruled out. `Throttle` was not run that way, nor with `server-faults/overloaded.json` or a storm of photos.

**`Throttle` is reverted** (053dc45a). It missed its own goal, and took throughput from the port sync, which is the main job. The one [surge at full size](surge-at-full-size.md#the-releases-code) that had it took 19 s at p99.
