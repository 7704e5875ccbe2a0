# The busy storm at full size

## The question

The last run of `port-busy.json` on separate machines finished about 150 devices a second, and a node used only half of its machine.
Loopback has no tunnels, and one machine cannot hold both 48 server cores and enough cores for 20,000 real clients.
So only separate machines can answer this: with rounds, late sealing, copied replies and the native verifier, what is the p99, and where does a server's whole machine spend its time at the peak?

The workload fixes 12 servers of 4 cores. The devices need about 290 × 0.75 = 220 cores at the peak, and waited 2.9 s for one when they had 320 in machines of 4. So they get 60 machines of 8.

## The first run

One run of d3c0c7ac with seed 52361, as written. The earlier figures are from the run of 4940a54, on other machines, so only large differences count.

| | 4940a54 | d3c0c7ac |
| --- | --: | --: |
| Violations | 0 | 0 |
| Up to date, p50 / p99 / maximum, s | 11.9 / 47.3 / 53.3 | 1.0 / 11.8 / 13.3 |
| Second sync, p50 / p99, s | 18.2 / 49.8 | 0.4 / 11.5 |
| Live acks, p50 / p99, ms | 247 / 1,525 | 120 / 653 |
| A node's CPU for each device, ms | 162 | 81 |
| Waiting for a device's own core, p99, s | 2.9 | 0.4 |

The devices were not the limit: their busiest machine averaged 26%. Seen from outside near the peak, the five busiest machines were servers', at 77 to 87%.

**Where a server's machine goes.** These are means over all twelve, in the busiest 20 s, from `/proc`. One node was dead for most of that time.

| Work | Share of one core |
| --- | --: |
| The node's workers | 127% |
| Its disk thread, collector and other threads | 14% |
| The tunnel's two processes | 69% |
| The kernel's workers for the virtual socket under the tunnel | 19% |

So the missing half is the tunnel. It takes 0.6 of what the node does, for 120 MB/s out and 55 MB/s in, and 17,000 packets a second. A real network card would not cost that.
We also meant to take the stacks of two nodes, but the script did not find their processes.

**The tail is one slow machine, and no longer a lack of CPU.** Until second 56 the p99 stayed under 3 s, through the pause. Then the hypervisor took a third of server 10's time, which left it 13% idle, and a seventh of server 11's.
Eight others were 34 to 46% idle. For the next 35 s the median stayed near 1.1 s, while the slowest waited 12 s and were overtaken by as much.

That looks like devices standing in one gateway's line. The rule that moved a device to a shorter line had just been deleted, because on one machine with equal nodes it showed no gain. Only 3 devices in 100 were sent on.

## The second question

A sync now leaves a line in which it has waited long, and each push goes once. Does that remove the tail on machines that really are uneven? The cluster is the same size, and the kit is the same.

| | d3c0c7ac | 4e617059 |
| --- | --: | --: |
| Violations | 0 | 0 |
| Up to date, p50 / p99 / maximum, s | 1.0 / 11.8 / 13.3 | 0.9 / 2.1 / 3.9 |
| Second sync, p99, s | 11.5 | 1.0 |
| Live acks, p99 / maximum, ms | 653 / 15,954 | 471 / 16,602 |
| Longest overtaken, s | 12.5 | 3.2 |
| A node's CPU for each device, ms | 81 | 79 |
| Frames that nodes received; signed answers, for each device | 480; 56 | 418; 49 |
| Devices in 100 that were sent on | 3 | 4 |
| Time that the hypervisor took from the three worst servers | 32, 15 and 3% | 23, 13 and 12% |
| The least idle server's idle time | 13% | 21% |
| The five busiest machines from outside, near the peak | 77 to 87% | 62 to 69% |

The tail is gone, and the goal is met. **This does not show that the new rule did it.** The machines were others, their slowest was less slow, and only one more device in a hundred moved.
The same commit also stopped live edits from taking a gateway's places, which may matter more. `server-faults/slow-cpu.json` can tell those apart on one machine.

In all three runs some live edit took at least as long as a fault lasted. [The likely cause](faults-in-a-storm.md) was found later.

## The third question

Rounds, admissions, reads and the devices have all changed since. Do `port-busy.json` and `port-surge.json` meet their goals as written, and which live edits are the slow ones? The two share one set of device machines, in turn.
On those machines we also run `live-whole.json`, whose 600 live devices overload the one disk of a single machine.

## The fourth question

Live acks' p99 rose past its goal, with rounds of 20 ms, while the servers were a third to a half idle. Does a shorter round on a larger node bring it back, and at what cost? The machines and the kit are the same.

| | 029859f4 | 69829fbc |
| --- | --: | --: |
| The longest round, ms | 20 | 7.5 |
| Violations | 0 | 0 |
| Up to date, p50 / p99 / maximum, ms | 968 / 2,098 / 3,141 | 822 / 1,842 / 3,041 |
| Second sync, p99, ms | 1,104 | 854 |
| Live acks, p50 / p99 / maximum, ms | 143 / **548** / 18,384 | 104 / 374 / 1,003 |
| A node's CPU for each device, ms; its fsyncs | 69; 3.8 | 74; 8.1 |

These are one run each, with seed 77503. So a round's limit is now 30 ms divided by the node's cores. That costs a four-core node 8% more CPU, where it saves a one-core node a fifth.
Twenty minutes of other work lie between the commits. It includes the [fix for a frozen node's leases](faults-in-a-storm.md), to which we credit the maximum. The two slow edits of the first run were acked at once, and their syncs' reads then waited through the kill.
