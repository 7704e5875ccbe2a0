# A resumed replica votes at once

## The problem

With [the mark](resuming.md), a killed node still took 21 s to vote in the full-size surge, after 15 s down, and 4 s when idle. It waited out the whole
lease cap from its own start, and first fetched all that it had missed. Safety needs neither: to the protocol it was only paused.

## Decisions

| Question | Chosen | Why |
| --- | --- | --- |
| When are the old leases over? | The mark holds the end of the last one, on the machine's monotonic clock. | The cap counted from the last sign of life would still cost 4 s after a quick restart, though a lease on a fast link lasts about 250 ms. It costs a lock and a clock reading for each leased read. |
| Vote without hearing from anyone? | No: after one peer's reply. | Alone it forms no quorum anyway, and a node that was replaced meanwhile starts afresh instead of exiting. The request asks for no feed, so no partition's vote queues behind another's feed. |
| Who answers reads? | The other two. Its replies say `behind`, and gateways spare it. | Its answers are true, but a device that streams from it must then ask the second replica for the rest. |
| By space, or by node? | By node | It does not know where it is behind before it has read the feeds, and its JVM is cold everywhere. |
| Does its copying yield? | Yes, like a rebuild's. What an upload needs does not. | The vote no longer waits for the copying. With another replica dead, an upload cannot be acked without its needs. |
| An upload's needs were fetched from both peers, again every 50 ms | One pull at a time fetches a space's items, unless it has been silent for a second. An upload's pull takes over from the copying. | From reading the code. The gain was not measured alone. |
| `/readyz` | As before: only once it has caught up | A rolling restart then never has two nodes behind. |

The fault test demanded that any restarted node hold all acked items at its first vote. It now demands that when the node stops saying
`behind`, which for any other start is the same moment. At the first vote itself, whatever the node says, it demands all that was acked before
its disk was last wiped or rolled back.

## Measured

512 returning devices in 18 s, on four servers of one core with about 300 MB each. One run each, on a machine that was busy with other work, so the
p99s are rough. None had a violation. The full-size surge was not repeated here.

| Fault | Build | Listening to voting, s | To caught up, s | First sync's p99, ms |
| --- | --- | --: | --: | --: |
| None | f1ed89b | | | 259 |
| Killed for 8 s | f1ed89b | 0.80 | 5.9 | 346 |
| One dead, a second killed and started at once | 531ef2b | 0.41 | 2.1 | 2,820 |
| The dead one's return, 25 s later | 531ef2b | 0.81 | 3.2 | |
| Wiped | 96df573 | 47.8 | | 1,184 |
| Wiped | f1ed89b | 32.7 | | 429 |
| Wiped, and spared until it votes everywhere | 531ef2b | 32.2 | | 307 |

In the third row syncs stood still for about 2 s. The wiped node's one core was busy nearly all the time, with 28 to 30 s of CPU.
So it is the node's own work that bounds a rebuild here, and not the share that its peers give it.

Two more runs at 531ef2b say little, since the same devices took half as much CPU again as in the first row. The caught devices' p99 was 781 ms
with a frozen node, 965 with half the CPU, and 407 with a slow disk. The second of those runs had 1,636 ms before any fault.

A first `overloaded.json`, of 1,200 devices in 10 s, cost the servers 242 ms a device. That is seven times what four cores can take, and 255 syncs gave up as if their link were too slow, with the
devices on eight cores. The committed one has 50 arrivals a second, by that figure.

## Do the checks catch it?

The simulation gained three faults: a mark deleted under a running process, a move to another machine and back to the old disk and mark, and
a restart of all servers that is aimed at one leased read.

| Planted fault | First seed | Caught as |
| --- | --: | --- |
| A missing mark is believed | 9 | P1 |
| The run is ignored | 41 | P1 |
| The count is ignored | 248 | P1 |
| The mark is one fsync late | 385 | P1 |
| A replica that could not resume trusts the mark for its leases | 315 | P4 |
| A resumed replica waits for no lease | 1,777 | P4 |

The first four are at f1ed89b, the others at 531ef2b. The last was **missed** in 4,000 seeds before the restart was aimed. Unplanted, 2,000 seeds passed at f1ed89b. Of
500 with moves at 531ef2b, one failed, in the background sync's search for servers with new keys.

`RestartModel` tries every order of events, with leases, runs, counts, lineages, old disks, a twin and a deleted mark. It has no moves, and an exchange is one step.

| Restarts | Of | States | Wrong answer |
| --: | --- | --: | --- |
| 2 | The node whose disk may be old | 1.4 million | None |
| 2 | That node and one peer | 11.3 million | None |
| 2 | Any of the three | Not finished in 15 minutes | |

It finds one for each of six flaws in the rule. Its first version never ended, since two starting processes can outbid each other for ever. Incarnations are now bounded.

`chaos` catches a node that resumes on any disk, and still one that votes with no catching up.

## On running nodes

Three nodes of 96df573 were upgraded one at a time under that release's `chaos load`, each after `cluster may-stop`, with no violation. Each voted about 6 s
after it listened: the old release leaves no mark. `may-stop` refused a second node while one was down, also when all ran the old release.

## Real power cuts

Three one-core VMs at d9809d9 were under `chaos load` from a fourth for 190 s. A cut there drops every unsynced write but leaves memory-backed files, so half the cases deleted the mark by hand, as a reboot would.
`chaos check` then found no violation in 4,762 syncs and 4,594 acked items. It is one run, of eleven cuts.

| Cut | Mark | From listening to voting, s |
| --- | --- | --- |
| One node | Kept | 0.6 |
| One node | Deleted | 4.8 |
| One node, while another was down | Kept | 0.4 |
| The same | Deleted | It waited 21 s for the other to return, and voted 4.8 s after that |
| That other node | Kept | 0.5 |
| All three | Kept | 0.4, 0.7 and 1.7 |
| All three | Deleted | 5.6 to 5.8 |
