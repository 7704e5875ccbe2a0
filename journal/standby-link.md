# Live edits past a frozen gateway

**Problem.** In `knobs/pause.json` a live edit took 617 ms at p99 to reach a follower's store, against a goal
of 100. A device gave up a silent gateway after 500 ms, or after 5 s if it was idle. No figure here came
from MEASUREMENTS.md.

## Attempts

Each is three runs of `./blindrelay fleet run workloads/knobs/pause.json --out r.json` on an otherwise idle
32-core AMD EPYC VM, with 369 edits and 2,569 deliveries. The first two alternated. The third ran half an
hour later, and has other changes too. No run had a violation. Times are in ms.

| Version | To a follower's store, p99 | Maximum | To the ack, maximum | Server CPU a device |
| --- | --- | --- | --- | --- |
| One link (9425be6) | 685, 411, 84 | 2,814, 1,336, 934 | 612, 671, 615 | 87, 74, 72 |
| Dial a second gateway after 40 ms of silence (e27c432) | 56, 78, 62 | 932, 1,685, 1,185 | 73, 82, 89 | 75, 75, 71 |
| **A standby link** (87b55f4 and 5089189, measured at ace895f) | 63, 52, **200** | 93, 86, 258 | 86, 91, 313 | 76, 74, 117 |

During the run with 200 ms, the VM's cores waited 160 s in all for their host, against 3 to 43 s in the
other eight. Everything was slower in it: the median was 27 ms, against 9.

Dialling on silence mends the author's side, and costs nothing without a fault. **It meets the goal's p99 too.**
But a follower behind the frozen gateway has sent nothing, so it has no silence to notice until its own next
edit. Here that comes after a second on average, which keeps such deliveries under 1%. A device that only
reads would wait the 5 s. The standby was kept because it removes that tail.

5089189 followed because the patience was three times a round trip taken from the handshake, which a cold
node stretches. It is now bounded by the quickest recent sync. A gateway also pulses 20 ms after an idle
link wakes, so that a slow disk does not look like a frozen gateway.

## What it costs without a fault

77521b1 against the same code with the standby switched off, alternating on 12 cores of a busy machine. The
workload was `knobs/many-live.json` cut down to 128 devices, of which 96 live and 8 returning, no new ones,
8,000 documents, 30,000 changes of history and a long document of 1,000. That makes 2,196 live edits.

| | Without | With |
| --- | --- | --- |
| Frames that the servers received, thousands | 81 in all four runs | 112 to 113 |
| MB that they received | 43 | 57 |
| Their CPU, s | 14.4, 11.6, 14.1, 19.7 | 14.3, 14.2, 13.2, 22.6 |
| KB that a live device sent / received, in the last pair | 33 / 157 | 33 / 228 |

The CPU rose by 8% over the four pairs, which is less than its spread. In `port-small.json`, with its 16 live
devices, frames rose from 194 and 193 for each arriving device to 261 and 230.

Every push arrives twice, so a metered device keeps no standby (0118cc3). It is back to the first row of
the table above: it does not dial on silence either.

## The simulator's own pauses

With only 4 cores for the devices, the p99 was 130, 116 and 193 ms. We suspected the standby's patience. But
edits that met the frozen gateway took 44 to 51 ms, and the slow ones had mostly *begun* late, also before the
fault. In the third run each edit over 100 ms fell in a collection of 188 or 237 ms, in the one JVM that
holds all devices. With `-XX:MaxGCPauseMillis=20` for that JVM the p99 was 68 ms, and with ZGC 147, one run each.
Neither became the default.

## Does it still earn its place?

The sync path was rebuilt, and each part had to win a measurement again. The standby wins two.

**A frozen gateway.** In the simulation, with a round trip of 2 ms, each of three nodes was frozen for 20 s in
turn just before an edit. For the two that were not the gateway it made no difference. For the gateway:

| | The author's sync | To the follower's store |
| --- | --: | --: |
| Without | 663 ms | 20 s, the whole freeze |
| With | 72 ms | 61 ms |

The follower's figure is worse than it was, since an idle link now [pulses rarely](thin-links.md#an-idle-app).
`pause.json` was not run again.

**An edit behind photos.** It waited for the whole sync. On the same connection it could at best go next, behind what
the sockets already hold: a frame each way at least, and up to a stream of 2.75 MiB. Avoiding that would take
flow control both ways, and frames that can be split. On the second link it waits only in the link's own queue.
From `ship-link/trial`, in round trips of 0.6 s after taking off that queue, for eight edits:

| | Before (b3eb6dd) | Over the standby |
| --- | --- | --- |
| `edit-up` | 110 for the first, by when the photos were up | 0.9, 1.5, 1.3, 1.1, 1.1, 1.0, **3.1**, 1.2 |
| `edit-down` | 111 | 1.2 to 1.4 |

We take the 3.1 for a packet lost in the full queue, but did not trace it. An edit in the space whose photos
are going up still waits for them, since each bundle needs its author's last.
