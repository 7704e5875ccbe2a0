# A thawed node, live edits in an overload, and 15,000 followers

## A thaw is treated as a restart

**Problem.** In a full-size run (not my own), the worst syncs began in the 0.7 s after a frozen node resumed, and took 2 to 4 s. `frozen.json` showed the same bump.
A restarted node sends devices on, is spared and copies slowly until it is level. A thawed node lacks as much, and did none of that.

| How it finds out | Verdict |
| --- | --- |
| A timer that rings late | Argued only. It would miss a node that was cut off. |
| A shard hears a peer's replica after 5 s of silence from all (66b730e4) | **Wrong.** Quiet replicas speak every 4 s, and a sudden overload can delay that by a second. Four of 13 replays below lost a link in the storm's first two seconds, which I take to be devices being sent on. |
| **The same, and other gateways' requests count as hearing** (e39c99f0) | Kept. None of five replays lost a link. A freeze of under 5 s may go unnoticed. |

| `frozen.json`, seed 52817, one run each on two VMs; p99, ms | a1e1cdab | e39c99f0 |
| --- | --: | --: |
| Arrivals in the second of the thaw | 1,100 to 1,200 | 500 to 600 |
| All first syncs | 574 | 597 |
| Live acks | 93 | 164 |
| Server CPU a device, ms; the devices' | 28.7; 116 | 35.8; 133 |

The bump has gone. The second VM was slower, as the devices' CPU shows, so one pair cannot tell whether the rest is a cost. [Three later pairs](live-acks.md#the-rule-for-thawed-nodes-is-not-the-cause) of `busy-small.json` showed none.

A wrong guess on the way: a quota story began to hang, and I took it for a bug in the sync. It hung on three of eight seeds before the change too.
The simulation's hasty scrub reclaims parts within seconds, so an upload of 90 s never ends. With the scrub off, all eight pass.

## Live edits in an overload

I replayed `overload/90-a-second.json` on a busy machine, and moved its three nodes to one core with `taskset` at time 0. They finish about 30 devices a second.
A trace showed up to 9 MB of uploads unanswered at one node, up to 45 syncs in places, leases that held receipts for up to 1 s, and up to 0.3 s of collections in a second.
A live edit and a lease's release overtake the bulk at a shard, but not in the link to that node.

| Variant | Live acks' p99 in each run, s | Devices a second |
| --- | --- | --- |
| Unchanged, traced | 5.2, 2.7 | 30, 31 |
| Unchanged, e39c99f0 | 1.8, 3.0, 2.5, 2.3, 2.6 | 31 to 37 |
| A window of 512 KiB of uploads for each node, not 8 MiB | 1.3, 1.9 | 30, 30 |
| That window only while replies take over 50 ms, or the node has a backlog | 2.7, 1.4 | 32, 34 |
| That window always, and an admitted sync's bulk requests wait for a place | 2.0 | 28 |
| Reading up to 4 MiB of a peer's socket in a round, so that the queue is at the shard | 4.1, 2.0 | 22, 35 |

**None reached 1 s, and none was kept.** The one run with only the wait for a place was among those that lost a link. The small window is the best lead, but is not safe as it is:
a backlog of photos counts against the same bytes and may hold 2 MiB, so it would starve text. Twelve runs with real devices gave no report, because I allowed them 130 s and they need more.
The code is in 3b1189e5, which the next commit reverts. Not tried: a second link to each peer for what a shard calls urgent.

## Still missed, with nothing tried

A node with half its CPU still misses [its goal](measurements/port-sync.md#when-a-server-fails), and gateways do not cache the parts of a board's file.

## 15,000 followers

`followers/online.json` was rehearsed with 1,000 followers for 150 s, on four cores of a busy machine, with no violation. Arrivals' p99 was 557 ms, and no node passed 290 MB.
The simulator took 9,300 descriptors, 6,700 threads and 3.9 GB.

A follower holds two links, so the whole file needs 30,200. Four nodes with the shipped limit of 65,536 descriptors have room for them, also with one down. With 20,000 descriptors each, they have room for 19,136.
