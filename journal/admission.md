# Admitting by a node's own backlog

**Problem.** With [the streaming sync](streaming-sync.md) the surge still had a p99 of 12 to 21 s, while the servers were a sixth idle. They finished about 400 devices a
second and the peak brings 640. One line for all would have been about 6 s long, so both capacity and balance were lacking.

Every gateway had 32 places, and a sync waits about as long wherever it entered. So every node did an equal share of gateway work, whatever its speed, and machines differ twofold. Yet only a replica can store its copy of
an upload, while any of three can be the gateway and stream the download. That movable work is about half of the whole.

## Options

| Option | For | Against | Verdict |
| --- | --- | --- | --- |
| No line; shards serve the oldest sync first | Never idle | Thousands of uploads in memory, and leases that run out in queues | Not built |
| The third copy waits until after the peak | Takes a third of the writes off the peak | It is needed at once when a node dies, which is at the peak | Not built |
| A device waits in all three lines | No gossip | Two more handshakes for nearly everyone, just when CPU is short | Not built |
| A slow node refuses the `Hello` | Simple | All or nothing, and the device loses its place | Was in; removed in ca0fcf9 |
| **Admit while the node's own backlog is short, and tell those in line of a shorter one** | Each node takes what it has room for. The device knows what a move costs on its link. | One number on each forwarded request | Chosen |

Those not built were weighed on paper. [protocol.md](../docs/internals/flow-control.md#overload) has the rules.

## Runs

`rehearsals/short-history.json` with its kill, seed 70211, on the same 12 servers of 4 cores, in builds with counters added. **Each row is one run,** and
none had a violation. Each row adds to the one above, unless it says otherwise. Times are in seconds, and counts are for each arriving device.

| | Change | First sync: p50 / p99 / max | Second, p99 | Live ack, p99 | Server CPU, ms | Answers | Frames |
| --- | --- | --: | --: | --: | --: | --: | --: |
| 1 | Admission by backlog, 64 places, moving for a gain of 100 ms, a cursor at the third replica, [voting at once](voting-at-once.md) | 3.2 / 11.8 / 18.1 | 11.3 | 2.2 | 58.2 | 21.7 | 129 |
| 2 | The JVM's default compilers; not kept | 4.0 / 10.9 / 15.5 | 10.3 | 1.5 | 69.8 | 21.8 | 129 |
| 3 | Row 1 with [a young generation of 600 MB](heap-in-a-storm.md), and moving for 200 ms | 1.5 / 10.0 / 24.5 | 9.4 | 1.6 | 55.3 | 20.2 | 125 |
| 4 | 80 device machines for 56; a lease of 500 ms that allows 4 MiB; a quorum's replies in one packet; [paced fsyncs](paced-fsyncs.md); [later compactions](cold-index.md) | 0.70 / 6.0 / 27.7 | 4.2 | 1.1 | 52.7 | 15.2 | 102 |
| 5 | The gateway with most of a device's spaces; half as many rounds of writes; a heap that grows | 0.47 / 2.9 / 5.4 | 2.0 | 0.73 | 48.9 | 13.6 | 90 |
| 6 | Timing requests that are still out; streaming from a second replica; a lease of 750 ms, not kept | 0.52 / 3.9 / 10.3 | 2.9 | 0.88 | 50.1 | 13.3 | 91 |

The build before row 1 was not run on these machines. On others it had 2.7 / 12.6 / 23.0, so **row 1 alone shows no gain in the p99.** Nor did any of these rules have three alternating runs at this size, since each
run takes 30 core-hours. [side-by-side.md](side-by-side.md) has three of the whole on one machine. What the counters show of each by itself:

- **Admission.** At the peak of row 5 the quickest nodes began 106 to 112 syncs a second and the slowest 56, while their backlogs stayed under 70 frames. In row 1 the p99 by second of arrival was about 1.3 to 1.5 times the median
  once the wait passed 7 s.
- **Moves** were 0.8 a device at a gain of 100 ms, 0.7 at 200 ms with the same long lines, and 0.2 once the lines were short. In `port-busy.json`, with waits of 30 s, they were 2.4, so a move must now also gain a fifth of the wait. That was not measured there again.
- **Leases.** Devices sent 3.9 reads each, and then 2.7. A second sync had given up its lease whenever shipmates had added more than 768 KiB, and a round at the peak often took more than 250 ms. Rounds that still came late were 0.16 a device with 500 ms, and 0.08 with 750 ms, which holds writers up for longer.
- **Packets.** Socket writes fell from 122 to 85 a device, and those under 1,400 bytes from 77 to 47, between rows 3 and 5.
- **The choice of gateway.** Bodies that crossed a second link fell from about 450 KB a device to 300.
- **The third cursor.** Trees were compared for 0.1 spaces a device. It was not counted without the rule.
- **The default compilers** took 14% of a machine at the peak and gave about as much back. Afterwards they were about a tenth ahead.

## What went wrong

- **Row 4's tail was one node,** whose backlog reached 1,600 frames. Each device timed only its latest request to a node, and left before a slow one replied. So nobody found that node slow, and streams and offers kept going to it. A gateway
  now times one request at a time for each node, and counts it while it is out. Row 6 has no such tail, but no node was as slow in it.
- The first version of that spared all three replicas when all their disks stalled. A simulated story caught it.
- A gateway that admits nobody forwards nothing, so its last word said that it had no line, and devices moved there. A line is now taken to have stood still since it was heard of.
- Sending the held replies could call back into their list, through a courier's session, which restarted the node. An independent `chaos` run found it within minutes (8f5ffbe).
- We expected balance to be the larger lever. It was the collector and the repeated rounds.

## With a failing server

[port-sync.md](measurements/port-sync.md#when-a-server-fails) has one run of each fault, on servers that were already full at the peak. Only the frozen node met its goal. With four servers, one that is slow takes away an eighth of the capacity or more,
and the line that follows is no detector's fault. Throughput fell to a third around the cut-off node's return, and to a half during the wiped one's rebuild. So the suspect is what a node that catches up costs its peers. That has not been profiled.

## Many spaces

`port-busy.json` then ran as written on the same machines, seed 41879, with row 6's build, a lease of 500 ms and 768 KiB. It had no violation, and is far from its goal.
Its p50 / p99 were 16 / 50 s, live acks' p99 6.9 s, and the servers' CPU 173 ms a device. [scale.md](measurements/scale.md#the-minute) has a later run, on other machines. The servers finish about 170 devices a second, and the peak brings 290. For each of them:

| | Count | Why |
| --- | --: | --- |
| Reads | 8.2, of 256 asks in all | Each of 2.25 live edits reads 17 spaces at about eight nodes; a standby link reads too; 1.1 rounds are repeated |
| Answers; releases | 68; 59 | One of each for every node in every read |
| Receipts | 58 | Three for each space written |
| Pushes, between nodes; to devices | 88; 118 | Each goes to two links |
| Requests for streams, and puts, from devices | 43; 56 | Sent again after each move |
| Socket writes | 386 | |

Signature checks were 14% of the nodes' CPU and RocksDB 12%. So the next steps are one receipt and one put for all of a node's spaces, releases only where a writer waits, and one copy of each push.
