# At full size

The customer's whole fleet has 40,000 devices, 5 million documents and 300 million changes on 12 servers
of 4 cores. This page has 20,000 of them return, then four such fleets on 48 servers, and one fleet on 1,200 servers. Unless it says otherwise, each
workload ran as written, apart from its seed, with the commands in [fleet.md](../../docs/internals/fleet-simulator.md#on-many-machines), which also
defines the figures. [results/](../results/) has each report, and [the journal](../scale.md) what broke.

The surge, the busy storm and the four fleets have been run with the present data path. The peak hour and the 1,200 servers are runs of version 0.1.

| Goal | Result |
| --- | --- |
| `port-call.json`: no violation, and p99 within 10 s | Met |
| `port-surge.json`: no violation | Met |
| The p99 of both its syncs within 1 s, and the maximum within 5 s | Met in one run, but **missed** in [a later one](#the-minute) on disturbed machines |
| Its server CPU within 3.5 times the floor's | Met, though the floor ran on other machines |
| Its killed server votes within 2 s of listening | Met |
| `port-busy.json`: no violation | Met |
| The p99 of both its syncs within 4 s, and of live acks within 500 ms | Met, in one run |
| `armada.json`: no violation, and the p99 of both syncs within 2 s | Met, in one run, but on 500 machines and not 1,000 |
| Its server CPU a device within 1.25 times that of a quarter of it on 12 servers | Met: 1.06 times |
| `wide.json` on 1,000 machines, one of which loses its power: no violation | Met |

These goals are for what a fleet meets besides the storm.

| Situation | Goal | Result |
| --- | --- | --- |
| [A node reboots beside a dead zone](#long-outages-and-uneven-ships) | All get up to date, with no operator | Met, once the dead nodes are fenced |
| [11 of 12 nodes return from a power cut](#long-outages-and-uneven-ships) | One command resumes service | Met |
| [Three desks follow 5,000 spaces](#many-spaces) | Ships' p50 and p99 within 10% and 20 ms; the desks lag by under 60 s | Met in one run, if the 20 ms are on top of the 10% |
| [Hundreds run a whole sync after each edit](#many-spaces) | Acks' p99 within 1 s | Met, in one run |
| [An idle sync of 5,000 spaces; of 300 at 64 kbit/s](#many-spaces) | Under 100 KB; up to date in 10 s | Met |
| [Revocations beside a space of 40,000](large-spaces.md#revocations) | One key for a batch, and no edit waits for it | Met, unless the writer hears before it can get that key |
| | No key for a device that was in no space | **Missed**, since nobody can prove that it was in none |
| [A notice board](#a-notice-board) | No node above 1.5 times the mean | Met for links and for files. CPU reached 1.51 once. **Missed** for the bytes of text: 2.5. |
| | Posts no slower with ten times the readers | Met if they stay online. **Missed** if they keep running whole syncs: 1.4 to 1.7 times. |
| [15,000 tablets stay online, and a node restarts](#tablets-that-stay-online) | Arrivals' p99 within 1.5 times; flat memory | Met in one run, on eight nodes and not four: 1.27 times. Memory grew by 7 to 12%. |
| A node is slow, cut off or wiped in a storm | | See [when a server fails](port-sync.md#when-a-server-fails). |
| Three times the arrivals that the servers can take | | See [overload](port-sync.md#overload). |
| [One ship has a quarter of the data](#long-outages-and-uneven-ships) | No disk fills while others have room | Met |

## The machines

Virtual machines with AMD EPYC cores and 4 GiB a core, on Linux and Java 17.0.15. The same work took twice
as long on some as on others. Their traffic goes through tunnels, which run on their own cores.

| Measured with a small script | |
| --- | --- |
| Appending 4 KiB and syncing it, median on each of 28 machines | 0.13 to 0.33 ms |
| Writing 256 MiB and syncing it | 211 to 923 MB/s |
| Round trip, median on each of four pairs | 0.9 to 1.5 ms |
| One TCP stream, on those pairs | 92 to 259 MB/s |

With more than 256 machines, that network delays the first packet between two that have been silent for 30 s. In the runs of four fleets and their quarter, each machine
therefore sent a byte to each server's every 10 s. Nothing was done about it for `wide.json`.

## The minute

Each run had 12 servers of 4 cores, and the devices had 56 machines of 8. The simulated devices run in a warm JVM. Each column is one run.

| | `port-surge.json`, seed 77504 | `port-busy.json`, seed 77503 |
| --- | --: | --: |
| Commit | 029859f4 | 69829fbc |
| Violations | 0 | 0 |
| Allowance for the machines' clocks, in the checks | 13 ms | 16 ms |
| Time in ms: p50 / p99 / maximum | | |
| **20,000 returning devices, to up to date** | **178 / 875 / 2,264** | **822 / 1,842 / 3,041** |
| Those that the kill caught | 313 / 1,228 / 1,988 | 875 / 1,855 / 2,346 |
| Those that the pause caught | | 783 / 1,893 / 2,845 |
| To their last ack | 114 / 661 / 1,583 | 577 / 1,372 / 2,707 |
| Their second sync | 67 / 444 / 1,569 | 341 / 854 / 1,435 |
| New devices, to up to date | 899 / 3,472 / 3,828 | 1,197 / 2,842 / 2,959 |
| Live edits, to the ack | 28 / 178 / 1,068 | 104 / 374 / 1,003 |
| To a follower's store | 27 / 181 / 1,433 | 99 / 350 / 5,691 |
| The killed server, from listening to voting, ms | 698 | 1,108 |
| From its start to having caught up, s | 12 | 17 |
| Server CPU for each arriving device, ms | 38 | 74 |
| A server's peak memory, MB | 1,005 to 1,118 | 1,126 to 1,193 |
| A server's peak disk, GB | 10.3 to 11.3 | 2.9 to 3.2 |
| Mean KB sent; received | 392; 2,503 | 394; 3,092 |
| The device machines' processes, CPU for each device in ms | 202 | 389 |
| The busiest device machine's CPU | 20% | 16% |

![Waits in port-surge.json, by second of arrival](port-surge.svg)

The surge peaks at about 600 arrivals a second, with one server dead. The other servers were then 15 to 43% idle, and lost up to 30% of their time to the hypervisor.
A later surge, of 053dc45a with seed 91827 and 44 device machines, took 509 / 5,648 / 13,475 ms, with no violation. The hypervisor then took up to half of three servers, and 60% of a device machine. That run had no control, so a change in the gateway may share the blame.
The journal has the other runs of [the surge](../surge-at-full-size.md) and [the busy storm](../busy-at-full-size.md), some of which missed their goals, and what a machine spends its time on.

The floor is a program that only moves and fsyncs the same bytes, with no protocol, TLS or signatures. On eleven other such servers, one run of it took
48 / 244 / 1,361 ms. It cost 11.7 ms of its own CPU a device, and 41 ms of the machines', most of it the tunnels. A node's CPU in the surge is 3.2 times that program's.

## Four fleets

In `armada.json`, 80,000 of 160,000 devices return within a minute to 48 servers. One server is frozen for 10 s, and another is killed at the peak.
Each column is one run with seed 88101. The nodes' data path is the same in both commits.

| | `armada.json` | `rehearsals/armada-quarter.json` |
| --- | --: | --: |
| Commit | f8daa52e | a1e1cdab |
| Servers of 4 cores | 48 | 12 |
| Machines with devices: of 8 cores; of one | 130; 321 | 38; 52 |
| Violations | 0 | 0 |
| Allowance for the machines' clocks, in the checks | 12 ms | 10 ms |
| Time in ms: p50 / p99 / maximum | | |
| **Returning devices, to up to date** | **190 / 1,148 / 5,291** | **172 / 882 / 4,075** |
| Those that the kill caught | 318 / 1,944 / 4,220 | 204 / 687 / 1,126 |
| Those that the pause caught | 154 / 772 / 2,521 | 131 / 658 / 1,126 |
| Their second sync | 67 / 492 / 2,220 | 70 / 446 / 3,262 |
| Their wait for a core of their own machine | 1 / 357 / 3,992 | 1 / 282 / 1,261 |
| Live edits, to the ack | 30 / 229 / 990 | 31 / 151 / 423 |
| **Server CPU for each arriving device, ms** | **35.6** | **33.5** |
| Frames that the servers received for each; MB | 109; 1.65 | 86; 1.48 |
| A server's peak memory, MB | 843 to 1,107 | 871 to 993 |
| CPU seen from outside, over about half a minute around the kill: the median machine; the busiest, a server | 16%; 50% | 17%; 47% |

### Sizing

Allow one server of four cores for every 50 arrivals a second at the peak. That leaves room for one to fail. Only the first and the fourth row are measured. The others are estimates from them and from the busy storm.
[The sizing for photos](../../docs/operations/sizing.md) is separate.

| Devices that return, with 2,000 changes each | Within | Servers of 4 cores |
| --: | --- | --: |
| 20,000 | A minute | 12 |
| 20,000 | Five minutes or more | 4 |
| 40,000 | A minute | 24 |
| 80,000 | A minute | 48 |
| 20,000 that follow 17 spaces each, as in `port-busy.json` | A minute | 24 |

### What limits the next tenfold

None of this has been run with 480 busy servers.

- **Links between nodes.** With more servers, each link carries fewer frames at once, so each frame costs more. From 12 to 48 that added 6% to a device's CPU. On [1,200 nearly idle servers](#many-servers) it tripled.
- **The busiest space.** A space has three replicas however large the cluster is, and two of them sign an answer for each sync of each reader. Only [its files](#a-notice-board) spread over the gateways.
- **Tablets that stay online.** Each holds up to two links, and a node takes 16,384.
- **The map,** which grows by about 500 bytes a node, and which every device parses.

## The hour and many servers, in figures

| | `port-call.json` | `wide.json` |
| --- | --: | --: |
| Commit | aa718f4 | b3c81b4 |
| Machines with servers | 12 of 4 cores | 300 of one core |
| Machines with devices | 16 of 4 cores | 687 of one core, and 12 of 4 |
| Violations | 0 | 0 |
| Allowance for the machines' clocks, in the checks | 179 ms | 21 ms |

In `wide.json` the thousandth machine was the hub. That run and `port-call.json` are of version 0.1 and its predecessors,
before the present sync.

| Time in ms: p50 / p99 / maximum | `port-call.json` | `wide.json` |
| --- | --: | --: |
| **20,000 returning devices, to up to date** | **948 / 4,324 / 9,467** | **258 / 1,382 / 6,367** |
| Those that the kill caught (63; 1,004) | 998 / 9,467 / 9,467 | 247 / 1,020 / 2,157 |
| The pause and the power cut (1,510) | | 274 / 2,359 / 6,367 |
| The wipe (793) | | 269 / 1,627 / 2,342 |
| To their last ack | 864 / 3,617 / 8,397 | 209 / 1,093 / 2,924 |
| To the end of their reads | 984 / 4,382 / 9,541 | 312 / 1,725 / 6,389 |
| Their second sync | 516 / 3,707 / 9,108 | 69 / 516 / 2,212 |
| 100 new devices, to up to date | 3,755 / 13,794 / 19,562 | 497 / 2,327 / 3,395 |
| To the end of their reads | 3,914 / 19,262 / 20,668 | 566 / 2,507 / 3,436 |
| Their second sync | 567 / 4,130 / 6,593 | 62 / 382 / 465 |
| Live edits (287,897; 9,500), to the ack | 72 / 182 / 2,808 | 16 / 94 / 632 |
| To a follower's store | 72 / 183 / 5,624 | 18 / 93 / 621 |
| Server starts (25; 2,406), to answering | 833 / 1,741 / 1,741 | 4,705 / 11,943 / 22,957 |
| The killed server's, to answering; to voting | 1,257; 6,840 | 3,666; 8,507 |
| The wiped server's | | 1,352; 5,583 |
| The slowest of four, after their power cut | | 10,327; 17,960 |

| Cost | `port-call.json` | `wide.json` |
| --- | --: | --: |
| Server CPU for each arriving device, ms | 503 | 222 |
| A server's peak memory, MB | 483 to 561 | 285 to 408 |
| A server's peak disk | 10.6 to 11.2 GB | 7 to 73 MB |
| Mean changes sent; received | 4,431; 14,148 | 4,431; 12,454 |
| Mean KB sent; received | 389; 2,536 | 387; 2,317 |
| A device's syncing thread, mean CPU in ms | 197 | 92 |
| The device machines' processes, CPU for each device in ms | 725 | 433 |
| The busiest device machine's CPU | 9% | 23% |

In the hour, server CPU includes 14 live edits for each arriving device and 70 minutes of running. It
comes to 5% of the servers' cores. No reading from outside the machines was kept for that run.

## The hour

![Waits in port-call.json, by second of arrival](port-call.svg)

The link is the limit. The kill leaves the median where it was. The tail is mostly the workload's drops,
each of which costs an outage of 2 s: by estimate, a device with one drop needs 3.3 s of its link alone.
The devices' stores, about 11 MB each, decided the number of machines.

## Many servers

![Waits in wide.json, by second of arrival](wide.svg)

Each of 300 machines is a zone with four servers. One of them lost its power and its unsynced writes at
about second 62, during the pause, and its servers were started again at second 76. Measured from outside
just after, the busiest machines were servers' at 71 to 84%, and the median was at 25%. Nothing stayed
saturated.

A sync asks the same of the servers however many there are. These are all servers' counts for each arriving
device, less what they do when idle. The middle column is `rehearsals/wide-112.json`, on 12 machines of 4
cores, at the same commit.

| Servers | 12 | 112 | 1,200 |
| --- | --: | --: | --: |
| Answers to reads | 46 | 47 | 48 |
| Receipts | 16 | 16 | 16 |
| MB received | 1.71 | 1.53 | 1.56 |
| Frames received | 197 | 312 | 306 |
| Fsyncs | 9 | 17 | 17 |
| New links between servers | 0 | 8 | 13 |
| CPU, ms | 54 | 146 | 170 |

**CPU does grow,** threefold from 12 servers, though by only a sixth over the last tenfold. Twelve busy
servers share links, frames and fsyncs among devices, and each warms up over 1,700 of them instead of 17.

The next limit is those new links, each a TLS handshake. They are bounded by three for each of a device's
spaces. What keeps growing is the map, 590 KB here, which a device parses whenever it is opened.

## Tablets that stay online

Each column is one half-hour run of eb968897, of `followers/online.json` and `baseline.json`. Both had eight servers of two cores in place of four, because these machines limit a process's open files.
The devices had 32 machines of two cores. One server was killed for 10 s in the eleventh minute. There was no violation, and no other node exited.

| | With 15,000 followers | Without |
| --- | --: | --: |
| Arriving devices, p50 / p99 / maximum, ms | 89 / 274 / 773 | 79 / 216 / 471 |
| The slowest of those that the kill caught | 103 | 93 |
| The largest node's memory, MB | 1,105 | 299 |
| Growth of the nodes that stayed up, from the first minute to the last, MB | 70 to 107 | 52 to 77 |

Three nodes were full, so some devices had to try another. [The journal](../tablets-that-stay-online.md) has three earlier runs, which missed the goal.

## A notice board

`blindrelay bench board` has 2,400 tablets read one space that 50 of them write, on 12 servers. The tablets do not fsync. These are three runs on one 32-core AMD EPYC VM, which overlapped with each other and with
[three runs](../notice-board.md) that had no [cache of parts](../../docs/internals/flow-control.md#popular-parts) and no [pacing of pushes](../../docs/internals/flow-control.md#staying-online).

| The busiest node against the mean | CPU | Bytes written | Links |
| --- | --- | --- | --- |
| All sync, with nothing new | 1.19 to 1.28 | 1.13 to 1.18 | 1.15 to 1.22 |
| After a post with a 2 MB file | 1.37 to 1.39 | 1.13 to 1.15 | 1.12 to 1.17 |
| After a short post by each writer | 1.32 to 1.40 | **2.27 to 2.49** | 1.13 to 1.24 |
| After they were added to the board | 1.39 to 1.46 | **2.34 to 2.51** | 1.12 to 1.20 |
| Ten posts reach 1,200 that stay online | 1.42 to **1.51** | **1.89 to 1.95** | |

| A post, until its author is up to date | p50, ms |
| --- | --- |
| Nobody reads | 12 to 18 |
| 10, 100 or 1,200 readers stay online | 13 to 21 |
| 10 readers on 600 ms links keep running whole syncs | 403 to 513 |
| 100 such readers | **669 to 701** |

In the last two rows the post waits for the readers' [leases](../../docs/internals/protocol.md#leases). The last of 1,200 readers who stay online has a post after 1.5 s.

## Many spaces

These are single runs on four cores of a busy machine, with servers and devices together. [The journal](../many-spaces.md) has
each trial, and [protocol.md](../../docs/internals/protocol.md#many-spaces) the design.

| Case | Result |
| --- | --- |
| An idle sync of 5,000 spaces, on four nodes | 54 KB, 45 ms of the servers' CPU and 270 ms of the device's. This row and the next were measured with shorter digests; by arithmetic, add 2 KB to each. |
| Of 300 spaces, followed or not | 11 KB. At 64 kbit/s it is up to date in 3.2 s. Freed spaces add 100 bytes each. |

In `head-office.json`, three desks stay online in 5,001 spaces. Ships' first syncs took 928 ms at the median and 2,207 ms at p99, against 902 and 2,091 with `desks` set to 0.
The desks lagged by 1.2 s at the median and 46 s at most. That is one run each, side by side on 16 cores each, with `server_cores` set to 0.

In `live-whole.json`, 600 editors each follow 61 spaces and run a whole sync after each edit. With 12 one-core servers on machines of their own, and the devices on 20 others, their acks took
128 ms at the median and 454 ms at p99, against a goal of 1 s. That is one run of 029859f4. On a single machine they took 25 s, probably because the editors then share one disk.

## Long outages and uneven ships

These trials had 12 nodes on a busy machine. The journal has those of [outages](../fencing.md#results) and of [placement](../placement.md#bytes-and-capacity).

| Case | Result |
| --- | --- |
| A zone has been dead long enough to be [fenced](../../docs/internals/restarts.md#fencing), and another node reboots | All 120 tablets get up to date, with no operator. The node serves 4.5 to 5.3 s after it listens. |
| After a power cut, 11 nodes return | About 40 of 120 get up to date. All do after `cluster vouch`, which takes 8 to 9 s and gives up no node. |
| One of 48 ships has 28% of the data, and each node has room for 1 GB | A minute after the upload, the nodes' shares are 312 to 450 MB. The largest is that ship alone. |
