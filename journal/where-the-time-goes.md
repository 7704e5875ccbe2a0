# Where the time goes

## The surge at full size

One run of `port-surge.json` as written, with seed 731107, at cf0562be: the data path of 0.5.0, before the notaries and the crew's sync. It had no violation.
It ran on 12 servers of 4 cores and 40 device machines of 8. They are virtual, their processors differ by up to twofold, and their traffic goes through tunnels on their own cores.
We replaced two servers beforehand, since the hypervisor had taken 60 and 33% of them while they built the history. [The report](results/port-surge-cf0562be.json) has each machine's seconds.

| | Half | 90% | 99% | The last |
| --- | --: | --: | --: | --: |
| **A device's wait until it is up to date, ms** | **490** | **1,723** | **4,487** | **10,352** |
| The limit, ms | 48 | | 244 | 1,361 |
| Times the limit | 10 | | 18 | 8 |
| Phase 1: its store is open, ms | 4 | 18 | 169 | 2,550 |
| Phase 2: its work is saved | 326 | 1,310 | 3,251 | 9,099 |
| Phase 3: the news is stored | 487 | 1,661 | 4,319 | 9,604 |
| Phase 4, the leased read, ends with the first row | | | | |
| Its second sync | 191 | 1,208 | 2,733 | 5,680 |
| A live edit is saved | 64 | 266 | 856 | 3,738 |
| The second by which the fleet had arrived | 29.7 | 47.3 | | 60.0 |
| And was up to date | 30.4 | 48.2 | | 60.2 |

| Until 90% were up to date, percent of the cores | Programs | Kernel, which sends | Disk | Stolen | Idle |
| --- | --: | --: | --: | --: | --: |
| The mean server | 28 | 25 | 1 | 12 | 34 |
| The mean device machine | 22 | 10 | 2 | 9 | 59 |

| A device's wait, mean ms | Computing | Waiting for a core | Waiting for servers, the network or its disk | MB received |
| --- | --: | --: | --: | --: |
| All | 78 | 36 | 677 | 1.8 |
| The slowest 1% | 123 | 234 | 5,145 | 2.5 |

| What requests waited for in the servers | For each device | Mean ms | ms for each device |
| --- | --: | --: | --: |
| A place in a gateway's line | 2.0 | 70 | 142 |
| A receipt | 11.9 | 74 | 883, many at once |
| Of that, readers' leases | 1.2 | 143 | 172 |
| An answer to a read | 15.2 | 6 | 92 |
| An fsync, which many share | 3.4 | 3 | 10 |

**The limit** is [the floor program](measurements/scale.md#the-minute), which only moves and fsyncs the same bytes on the same schedule. It ran earlier, on other machines of this kind.
A real device also verifies and stores, which took 78 ms here. With that the limit is about 125 ms at the median and 370 at p99, and we are at 4 and 12 times it.
The fleet as a whole cannot finish before its last arrival, and ended 0.2 s after it. So the long tail is in single waits, and not at the end of the job.

## Why the last were last

- **A fault, at the peak.** Seconds 30 to 45 have the kill, and p99s of 3 to 7 s. No second before 24 or after 48 passes 1.7 s.
- **Slower servers.** In those seconds the hypervisor took 46% of one server and 22% of another. The other nine that lived were 64 to 78% busy and 14 to 35% idle. The eleven finished 468 first syncs a second while 485 arrived, so a line grew.
- **A slower device machine.** One of the 40 lost 28% of its time, and had 59 of the slowest 201. In each of the two runs below, one such machine had over 70 of them.
- **Not more work.** The slowest received 1.4 times the mean bytes, and waited 7 times as long.
- **The tail is not only the device machines'.** The 16 that lost under 3% still had a median p99 of 3.8 s.

So the servers were near full at the peak, and half of their busy time was the kernel's, with the tunnels. But they also made each other wait: a receipt took 74 ms beside an fsync of 3.
We had guessed that stolen time on the device machines explained the miss. It explains about a third of the slowest 1%.

## The surge again, with notaries

[One run](results/port-surge-97133ea1.json) at 97133ea1, with seed 811204, on machines of the same kind. It had no violation, and it is worse. We replaced no machine beforehand.

| ms | Half | 90% | 99% | The last |
| --- | --: | --: | --: | --: |
| **Up to date** | **915** | **3,568** | **29,841** | **55,240** |
| Its store is open | 4 | 37 | 8,559 | 23,276 |
| Its work is saved | 673 | 2,922 | 23,429 | 42,326 |
| A live edit is saved | 167 | 593 | 18,105 | 44,249 |

The limit is as above. The mean server spent 28% in programs, 26 in the kernel, 1 on disk, 12 stolen and 33 idle, as before.
**All of the slowest 1% were on one device machine,** from which the hypervisor took 57%. Three others had p99s of 15 to 22 s. The seven that lost under 3% had a median p99 of 4.5 s, against 3.8 before.

That machine does not explain the median, which nearly doubled. A device cost 52 ms of server CPU against 49, 135 frames against 90 to 100, and 5.2 fsyncs against 3.4.
A receipt took 190 ms against 74, a stall behind a lease 221 against 143, and the line 790 ms a device against 142. The notaries add a wait to every receipt, and a stalled reader holds up writers, so either could be the cause.
**One run cannot tell them apart, and the notaries' cost in waits is not settled.** The next step is `short-history.json` with and without them, alternately on the same machines.

## The surge on the release's servers

The question for many machines: do [notes that go past the rounds](notes-past-the-rounds.md), and [the bound on syncs under way](crowds.md), bring the surge back where servers have cores of their own?
[One run](results/port-surge-bdb5b98a.json) at bdb5b98a, with seed 52219, had no violation. The hypervisor took 0 to 10% of the servers, and up to 35% of a device machine. **The goal of 1 s is missed.**

| | 0.5.0's servers | With notaries | Now |
| --- | --: | --: | --: |
| Up to date: p50 / p99 / maximum, s | 0.49 / 4.5 / 10.4 | 0.91 / 30 / 55 | 0.66 / 5.1 / 12.3 |
| A live edit: p50 / p99, ms | | 167 / 18,105 | 83 / 730 |
| A receipt, mean ms | 74 | 190 | 85 |
| In line, ms a device over its two syncs | 142 | 790 | 1,357 |
| Server CPU a device, ms | 49 | 52 | 55 |

These are different machines, so only large differences count. Receipts are about as quick as without notaries, and **the wait has moved into the line.**
Until 450 arrivals a second the median is under 0.4 s. The peak has 640, a server is killed in it, and the median then climbs to 3.7 s and takes 25 s to fall. Two thirds of the slowest 1% were on the most starved device machine.

The servers were 27 to 36% idle over the whole run. We cannot tell whether the bound held them back at the peak; that takes the same machines with and without it.

## The control for lagging gateways

[An earlier miss](surge-at-full-size.md#the-releases-code) could not clear the rule that sends syncs on from a lagging gateway. These are `rehearsals/short-history.json` with seed 731108 on the same machines, one run each, with no violation.

| | [Without the rule](results/short-history-cf0562be-no-lag-rule.json) | [With it](results/short-history-cf0562be.json) |
| --- | --: | --: |
| Up to date: p50 / p90 / p99 / maximum, ms | 320 / 1,023 / 3,137 / 7,264 | 225 / 651 / 2,063 / 4,839 |
| Live acks, p99 | 773 | 389 |
| Times that a device was sent on | 0.08 | 0.08 |
| Stolen from the mean server; the mean device machine, percent | 12; 14 | 6; 9 |
| A receipt; a stall behind a lease, mean ms | 45; 111 | 30; 81 |

The rule does no harm that this can see, so it stays. It is not shown to help either: devices were sent on as often, and the hypervisor took twice as much in the run without it.
Even the best of the three runs misses the goal of 1 s, with no line to speak of (6 ms a sync) and servers 19 to 38% idle at the peak.

## What to do about it

1. **Give the servers less to do.** A device costs them 90 to 100 frames and 13 to 15 signed answers. Sending is as dear as all the rest.
2. **Keep a stalled reader from holding up writers.** A lease on a shared space is held by the slowest of its readers, so one slow device machine reaches every ship that writes there.
3. **Leave slack.** With one server dead and two slowed, twelve are too few for this peak on such machines.

None of this is what an inspector waits for. The surge has no ship's link, and with one the wait is that link's.

## A crew on its link, before and after the carrier

These are three alternating runs of `fleet ship` at 65d4d66a (0.5.0) and 031f4b6c, on a VM of 32 AMD EPYC cores that ran nothing else. Up to four cases ran side by side, on 4 to 16 cores each. All checks passed.
The new nodes had BBR and first windows of 200, but not the limit on unsent bytes that the service also sets. The old had Cubic's defaults. The limit is five round trips and the crew's distinct bytes.
Half and 90% are those of the median run, and the other columns are medians.

| Case | Limit, s | Half | 90% | The last, in each run | Times the limit | Uplink busy | Downlink busy | Bytes up; down, over the distinct | Tablets' CPU, s |
| --- | --: | --: | --: | --- | --: | --: | --: | --: | --: |
| 8, port: old | 2.6 | 7.1 | 7.3 | 7.3, 7.3, 7.7 | 2.8 | 40% | 91% | 1.3; 10.5 | 6 |
| New | | 3.4 | 3.4 | 3.4, 3.5, 3.4 | 1.3 | 72% | 25% | 1.1; 1.4 | 7 |
| 8, satellite: old | 7.6 | 26.1 | 28.6 | 27.3, 29.4, 28.6 | 3.8 | 23% | 69% | 1.5; 10.5 | 6 |
| New | | 10.9 | 10.9 | 10.9, 11.0, 10.9 | 1.4 | 45% | 23% | 1.1; 1.3 | 7 |
| 24, port: old | 7.1 | 32.3 | 34.6 | 35.1, 36.6, 35.6 | 5.0 | 45% | 93% | 2.4; 42 | 29 |
| New | | 9.2 | 11.5 | 11.9, 12.4, 11.1 | 1.7 | 62% | 11% | 1.1; 1.5 | 36 |
| 24, satellite: old, [run earlier](real-tcp.md) | 16.6 | | | 231, 259, 249 | 15 | | | | |
| New | | 21.6 | 22.0 | 22.6, 21.6, 22.1 | 1.3 | 69% | 17% | 1.1; 1.6 | 36 |
| New, with no local network | | 89.5 | 110 | 114, 115, 115 | 6.9 | 26% | 84% | 2.3; 41 | 28 |
| One cold tablet: old | 3.7 | | | 7.3, 7.2, 7.4 | 2.0 | 2% | 10% | 1.5; 1.0 | 1.5 |
| New | | | | 5.2, 5.0, 5.0 | 1.4 | 3% | 14% | 1.5; 1.0 | 1.4 |
| With a gateway killed: old | | | | 12.7, 12.7, 9.2 | 3.4 | 1% | 6% | 1.9; 1.1 | 1.5 |
| New | | | | 5.7, 5.6, 8.4 | 1.5 | 3% | 13% | 1.6; 1.1 | 1.4 |

The old crews waited for a downlink that was full of copies. With a carrier every case is within twice its limit, and what stands in the way differs:

- **24 in port: the ship's own network.** It carried 125 to 135 MB, which is 10 to 11 s at 100 Mbit/s. That is the only case with a carrier and a long tail, of 2.7 s from the first half to the last. It took 0.33 of the old time, where we wanted 0.28.
- **By satellite: round trips.** The uplink is idle for 6 to 7 s, whatever the crew's size. That is the handshake, slow start, the last receipts and each tablet's own leased read. We have not divided it further.
- **With no local network: the copies.** Each tablet still downloads all the news, so it took 0.46 of the old time, where we wanted 0.42. Its upload is 2.3 times the distinct bytes, against a goal of 1.5. That counts whole packets, with the acks for 122 MB and what was sent again.
- **The kill is not a settled figure.** The rig kills the busiest gateway, and the two quick runs lost so little that it may have been the spare's. [Runs that surely hit the right one](first-windows.md#after-a-kill) took 0.63 of the old time, where we wanted 0.60.

Not run in this set: crews of 2 or 40, loss, thin links, uneven backlogs and photos. [The carrier's record](carrier.md#figures) has single runs of most, on a busy machine.

## The whole fleet returns

One machine cannot hold 40,000 open devices. The question for many: from twelve cold servers' start, how long do they wait, and is it for the servers' cores, for their lines or for their own back-off?

These are one run each of `port-return.json`, with seed 811203, on 12 servers of 4 cores and 60 device machines of 8. The machines allowed 20,000 open files and refused more, so a node had room for 4,784 links.
The simulator gives up at 180 s. **Both runs miss the goal,** which is a p99 of 60 s.

| | [f7fd48cd](results/port-return-f7fd48cd.json) | [97133ea1](results/port-return-97133ea1.json), after [the handshakes were mended](handshake-collapse.md) and with notaries |
| --- | --: | --: |
| Of 20,000 with backlogs, up to date by 180 s | 7,422 | 14,992 |
| Half of all 38,500, s | Over 180 | 91 |
| 90%, and the last | Over 180 | Over 180 |
| First syncs a second, in seconds 30 to 70; 110 to 150 | About 45 throughout | 139; 37 |
| Live edits from the tenth second: p50 / p90 / p99, s | 40 / 132 / 171 | 0.48 / 2.1 / 40 |
| The mean server, percent: programs; kernel; disk; stolen; idle | 23; 28; 1; 8; 41 | 38; 27; 1; 8; 27 |
| The mean device machine | 13; 14; 0; 13; 59 | 29; 25; 1; 12; 33 |
| For each device with a backlog: syncs; signed answers; leases; frames | 27; 124; 24; 598 | 41; 356; 145; 1,691 |
| Its wait in gateways' lines, s; links refused | 0.3; 0.01 | 152; 1.05 |
| The slowest server votes after, s | 20 | 9 |

**The limit** is about 40 s. That is 9 s until the servers vote, and 20,000 syncs at the 74 ms that `port-busy.json` has cost, on 48 cores. It leaves out the followers and the kernel's tunnels, and the links need only 2 s.

**Why the last were last.** In the first run they never got a handshake, while the servers were 41% idle. We had guessed a serial loop, and it was a livelock. In the second they stood in line.
The line slows as the fleet comes online, since every device that is served stays, and renews and confirms without taking a place. So each device with a backlog cost 41 syncs, and 4.5 times the 79 answers of a storm with no outage, a figure from a study that the project was given.

**What stands in the way** is that work of devices that are already in. It must be counted against the line, or shed while there is one. The servers' idle quarter is not explained.

Neither run had a false "up to date", a loss or a missing copy. Both report about 1,500 documents that read differently at the end. That comparison assumes that every backlog is up, and a small run with failed first syncs shows the same; we did not check these runs' records one by one.
Four devices in the first run and one in the second could not read a photo that was not on them, which we did not trace.
