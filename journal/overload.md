# Ten times the arrivals

`workloads/overload/` has 480 returning devices and three servers of one core, so that the servers and
not the simulator are the limit. The files differ in the rate of arrival. Each figure is one run of
`./blindrelay fleet run FILE --out r.json` on an otherwise idle 32-core AMD EPYC VM. None came from
MEASUREMENTS.md. [The admission rule](limits-and-admission.md) had until now only been argued.

| Arrivals a second | Commit | Up to date, p50 / p99 | Server CPU a device | Peak memory of node 0 | Live edit, p99 |
| --: | --- | --- | --: | --: | --: |
| 20 | 22e29cb | 83 / 509 ms | 56 ms | 338 MB | 75 ms |
| 30 | 26f7bdc | 209 / 3,070 ms | 65 ms | 335 MB | 127 ms |
| 400 | 26f7bdc | 6,545 / 10,319 ms | 62 ms | 497 MB | 6,419 ms |
| 400 | 22e29cb | 6,329 / 10,979 ms | 66 ms | 471 MB | 3,822 ms |

Every device finished, with no violation. At 56 to 65 ms a device, three cores could take at most 46 to
54 a second. That peak is computed, not measured. At 400 a second all 480 were done within 12 s, which is
40 or more: 74% to 87% of it. The highest rate seen with a p99 under 2 s is 20, or 6.7 for each core.
At 30 a second the tail came from one episode of 4 s, whose cause was not found. The VM waited 64 s of
CPU time for its host during that run and the one before it.

## Live edits behind bulk

In `knobs/surge.json` a live edit took 4.6 s at p99. We guessed that it queued behind bulk requests in the
shards, and built two lanes (4818d8f). By then the servers' CPU had been halved, and the guess could not be
confirmed: the p99 was 123 ms with the lanes off and 172 ms with them, from some 40 edits each. The
returning p99 was 4.0 s against 2.7 s, but in the first of those runs the simulator was starved, and took
2 s to open a store. The lanes stay, since `LanesTest` shows what they bound, but **their gain is unproved**.

At 400 a second a trace, on a busy machine, showed 351 links dropped as silent: a gateway with one core
can miss its pulses for 500 ms. A live device that changed gateway would then wait behind every arrival.
So the second attempt (0906f53) admits such a device first. It also counts a sync as busy until the reply
to its last request, where any reply used to do. The live p99, which is the slowest of some 20 edits, fell
from 6.4 s to 3.8 s, with other changes between the runs. **It still misses 100 ms by far.**

## A frozen gateway

`knobs/pause.json` had a live p99 of 1,121 ms, and has 231 ms in one busy run at 0986a5d. Much of that is
chance: it depends on how many of 16 live devices use the frozen node. Each of them loses 500 ms before it
gives the node up, so 100 ms is out of reach with one link. A second, standing link would double the
connections and pushes, and was not built.

## Other knobs

One run each at 66ddc60, at a load average of 60 to 130, so only the costs mean anything. `port-small.json`
costs 390 KB up, 2,280 KB down, and 65 ms of the syncing thread when idle.

| Knob | KB up / down | Syncing thread, ms | What stands out |
| --- | --- | --: | --- |
| `long-bursts` | 372 / 2,113 | 58 | |
| `flat-documents` | 402 / 2,340 | 72 | |
| `no-peer-syncs` | 364 / 2,634 | 79 | |
| `daily-peer-syncs` | 1,079 / 450 | 109 | A crew that arrives together sends much of its work more than once. |
| `hot-document` | 728 / 2,219 | 118 | The device's process takes 587 ms, against 210. Probably snapshots; not profiled. |
| `shared-edits` | 415 / 5,226 | 176 | It receives 2.7 times the changes. |
| `scattered-edits` (0986a5d) | 439 / 2,545 | 120 | The slower new device took 15 s, probably for its signature a change. |
| `large-photos` (0986a5d) | 7,122 / 28,635 | 270 | p99 18 s with 7 cores otherwise busy; 23 s at 84b4dbf with 13. At a load of 120, 33 violations, the first a missed deadline. Not profiled. |
| `many-new-devices` | 552 / 2,382 | 124 | 7 violations, the first a sync past its 30 s deadline. At a load near 70 (0986a5d) there were none, and the p99 was 3.2 s. |
