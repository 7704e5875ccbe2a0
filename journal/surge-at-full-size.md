# The surge on the new data path

## The question

`port-surge.json` last ran on separate machines with version 0.2, and had a p99 of 3.1 and 7.2 s against a goal of 1 s. One machine cannot hold its 48 server cores, 300 million changes and 20,000 real clients.
What is its p99 on the new data path, and where does a warm node with four cores spend its time? The one-core nodes of `port-dense.json` cannot say, since they never warm up.

The workload fixes 12 servers of 4 cores. The devices need about 620 × 0.27 = 170 cores at the peak, and get 48 machines of 8.

## The first run: a line in front of idle servers

One run of 9ef06453 with seed 48117, as written, had no violation. The earlier figures are from other machines.

| | d9809d9, two runs | 9ef06453 |
| --- | --: | --: |
| Up to date, p50 / p99 / maximum, s | 0.5 / 3.1 / 7.3; 1.7 / 7.2 / 10.4 | 0.5 / 3.6 / 6.9 |
| Second sync, p99, s | 2.4; 6.6 | 3.6 |
| Live acks, p99, ms | 512; 1,049 | 217 |
| A node's CPU for each device, ms | 51; 57 | 39 |
| The servers' idle time around the peak | 11 to 30% | 25 to 43% |

The nodes were cheaper and the wait was no better. At the peak a node used 1.45 of its four cores, live edits were quick, and each device was sent on 1.6 times. So devices stood in line for no reason.

From second 30 on, each of the eleven gateways finished about 93 syncs a second. Above six places a gateway added one place at each look, every 5 ms. But a timer fires once a round, and a round took 10 ms and an fsync.
`port-busy.json` needs only 55 a second, and a node of one core is full before it reaches that cap, so no other run had shown it.

A look now counts the time that has passed, and adds a place for each of the node's cores. Refilling every freed place at once was rejected by argument: a sync frees its place at each round trip, so each would let in five more.

Two profiles were taken and lost, being too large to fetch. Seconds 20 to 24 had a second tail, of up to 6.9 s. Its five slowest devices were on two machines, and two took over a second to return after they had completed, so we take it for those machines' stall.

## The second question

With that cap gone, and rounds that follow the devices' round trip, what is the limit next? `rehearsals/short-history.json` has the same storm, and saves nine minutes of building history.

One run of 8c966e23, with the same seed and on other machines, had no violation. It has both changes and a shorter history, so it does not show what each gained.

| | 9ef06453, `port-surge.json` | 8c966e23, `short-history.json` |
| --- | --: | --: |
| Up to date, p50 / p99 / maximum, ms | 524 / 3,642 / 6,930 | 145 / 827 / 1,998 |
| Second sync, p99, ms | 3,557 | 433 |
| Live acks, p50 / p99, ms | 56 / 217 | 22 / 151 |
| Times that a device was sent on | 1.57 | 0.03 |
| A node's CPU for each device, ms; its fsyncs | 39; 2.8 | 37; 5.3 |
| The servers' idle time around the peak | 25 to 43% | 19 to 43% |

The line is gone, at about the same use of the machines. The worst seconds were 24 to 26, before the kill. In them two nodes began to be profiled, and the hypervisor took 21 and 31% of two others, so we cannot say which it was.

A warm node's profile is flat. Of its samples, TLS in BoringSSL has 13%, SHA-256 7%, reading and writing sockets 6%, files and fsyncs 6%, and copying 5%. Code from the quick compiler has 26%, and its calls through interfaces another 4%.

## As written

One run of `port-surge.json` at 029859f4 met the goal, with a p99 of 875 ms; [scale.md](measurements/scale.md#the-minute) has it.
Its worst second was again the 24th, with a p99 of 1.4 s, and nothing was being profiled. So that stall is the nodes' own, or their kernels'. It comes about 30 s after they start.
Our guesses are the first full collection, the index's first flush, and the kernel's first write-back. [A later run](four-fleets.md#the-quarter) checked two of them.

## The runs of version 0.2

The first had a [fault in the launcher](heap-in-a-storm.md#hot-methods-that-stayed-in-the-interpreter) that left hot methods uncompiled on at least four servers. The second did not, and was slower all the same.
The servers' machines were the limit, from about 450 arrivals a second. [results/](results/) has these reports and the others that the manual no longer quotes.

| | `port-surge.json`, seed 70211 | Seed 90533 |
| --- | --: | --: |
| Commit | d9809d9 | d9809d9 |
| Violations | 0 | 0 |
| Allowance for the machines' clocks, in the checks | 14 ms | 15 ms |
| Time in ms: p50 / p99 / maximum | | |
| **20,000 returning devices, to up to date** | **470 / 3,084 / 7,290** | **1,742 / 7,229 / 10,406** |
| Those that the kill caught | 1,272 / 3,578 / 7,290 | 2,481 / 5,395 / 8,831 |
| To their last ack | 319 / 2,686 / 4,451 | 1,439 / 6,639 / 7,851 |
| Their second sync | 205 / 2,403 / 4,850 | 3,141 / 6,572 / 8,293 |
| New devices, to up to date | 1,621 / 7,976 / 8,359 | 3,237 / 10,234 / 10,714 |
| Live edits, to the ack | 42 / 512 / 1,349 | 109 / 1,049 / 2,972 |
| To a follower's store | 30 / 346 / 1,454 | 56 / 781 / 2,910 |
| The killed server, from listening to voting, ms | 457 | 708 |
| From its start to having caught up, s | 13 | 20 |
| Server CPU for each arriving device, ms | 51 | 57 |
| A server's peak memory, MB | 919 to 1,248 | 1,121 to 1,891 |
| A server's peak disk, GB | 10.5 to 11.5 | 10.3 to 11.3 |
| Mean KB sent; received | 391; 2,528 | 397; 2,507 |
| The device machines' processes, CPU for each device in ms | 246 | 269 |
| The busiest device machine's CPU | 39% | 46% |

## The release's code

Since the runs that met the goals, nodes encrypt frames while they encode them, gateways keep popular parts, a lagging gateway sends its syncs on, and the jars' lambdas are classes.
One machine cannot fill twelve nodes of four cores with real clients. So we ask once more, on the same 69 machines: do `port-surge.json` and `port-busy.json` still meet their goals, with new seeds?

The surge did not, at 19 s. So the next question is what the same servers and seed give without the gateway's throttle.

| One run each, seed 91827, on the same servers | With [the throttle](slow-nodes-and-overload.md#where-a-live-edit-waits-in-an-overload), efb8dacf | Without, 053dc45a |
| --- | --: | --: |
| Machines with devices | 56 | 44 |
| Violations | 0 | 0 |
| Up to date: p50 / p99 / maximum, ms | 560 / 19,280 / 20,262 | 509 / 5,648 / 13,475 |
| The worst second's median, s | 17.5 | About 1.5 |
| Second sync, p99 | 21,407 | 3,488 |
| Live acks, p99 | 427 | 1,124 |
| A device's wait for a core, p99 | 291 | 1,173 |
| Times that a device was sent on | 0.37 | 0.38 |
| Server CPU a device, ms | 49 | 46 |
| What the hypervisor took of the three worst servers, over 8 s | Up to 56, 37 and 38% | Up to 36, 54 and 52% |

**The throttle turned slow servers into a line of 15 s.** It did what it was built for, since live acks stayed quick. But the line grew while several servers were half idle. The storms on one machine had not shown that, so it is reverted.

**The second run misses the goal too, and we cannot say how much of that is ours.** Three servers lost a third to a half of their time. One of the four device machines that we sampled lost 60%, and it alone had 2% of the devices, which is enough to set the p99.
Devices were also sent on twelve times as often as at 029859f4. The rule for lagging gateways is meant to do that beside slow servers, but no run without it shows whether it helped.
The next run should be that control, on machines whose stolen time has been checked first. We stopped `port-busy.json` in its set-up, to leave the machines' time for the second surge.

## Whose tail is it?

A run of 0.5.0 that the project was given, not our own, took 207 / 2,681 / 7,608 ms. It could not say whether the tail was the servers' or the device machines'.
The report now divides each machine's time by the second, and each device's wait. One machine cannot hold this storm, so we ask 12 servers and 40 machines of devices:
where does the time go, and why are the slowest 1% slow? [where-the-time-goes.md](where-the-time-goes.md) has the answer.
