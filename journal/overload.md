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

## Measuring the peak

The figures above leave the peak computed. **The wrong guess** was that a core for each server makes the servers the
limit on any machine. A simulated device costs about four times its server CPU. With 9 cores for the devices, a
run at 400 a second kept those 87% busy, and the servers' about two thirds. So `workloads/overload/run` puts all
three servers on one core.

Throughput is the 482 arriving devices over the time until the last was up to date. A first sweep, one run for each rate,
is [below](#version-01-on-one-core). Other work on the machine came and went, and its CPU figures show that.

The machine's speed moved more than the rate's effect, so later runs went in pairs, at the same time on separate
cores. These three were at 91dab51, on an otherwise idle 32-core VM with slower cores. It could take none of the
lower rates either.

| The lower rate | Up to date a second at that rate | At 300 a second |
| --: | --: | --: |
| 20 | 13.8 | 14.6 |
| 25 | 16.2 | 19.7 |
| 30 | 14.3 | 16.9 |

Two more pairs there, 15 with 40 and 10 with 60, were cut off after 155 s with no result, while the VM's cores waited
492 s and 171 s for their host.

The gateways' [lines changed](even-lines.md) after that, so three more pairs ran at 1678a8b. They say little: other programs
shared the cores, for certain in the last pair, and the devices' five were 51% to 86% busy. Every device finished, with no violation.

| Pair | Up to date a second | Returning p99, s |
| --- | --- | --- |
| 30 and 300 | 10.2 and 11.0 | 35 and 42 |
| 10 and 15 | 10.3 and 13.3 | 2.1 and 10.4 |
| 20 and 300 | 16.4 and **10.0** | 8.1 and 47 |

That last pair could have been a regression, so both versions then ran alternately on an idle VM. It was not one. Each figure is
devices up to date a second, at 30 arrivals and at 300, and no run had a violation.

| 91dab51 | fa18e7b, with even lines |
| --- | --- |
| 14.3 and 13.9 | 15.4 and 14.4 |
| 17.5 and 15.9 | 18.5 and 16.9 |
| 16.5 and 14.6 | 18.3 and 16.3 |

In the runs that had their cores to themselves, throughput did not fall by 20% under overload, so nothing was changed for it. A device sends 576 to 617 KB, against 426 at 20 a second, probably because shipmates
who arrive together upload the same bundles, but it needs fewer fsyncs: 8 to 9, against 11.

### A bundle stored after completion

The run at 25 a second had two violations: a sync claimed completion 25 ms and 297 ms before its last step. A complete
sync waits a little for a third replica's answer, to move its cursor there. That answer may bring short tails along, and the
device stored them. Nothing acked was missing, but the moment of completion must follow the last fsync. Such an answer is now used
only if it names nothing new (206d7c5). `LateAnswerStoriesTest` fails without that. The simulation has no check for it.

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
gives the node up, so 100 ms is out of reach with one link. A [standby link](standby-link.md) came later.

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

## Version 0.1 on one core

The files in `workloads/overload/` send 480 returning devices and two new ones at three servers. A simulated device
costs about four times its server CPU, so the script there puts **all three servers on one core**.

```sh
workloads/overload/run workloads/overload/300-a-second.json 15 4-14 r.json   # the servers' cores, the devices'
```

Each row is one run, on 12 cores of a 32-core AMD EPYC VM whose other cores were busy. The devices' 11 cores were at most
35% busy, so the servers were the limit. Throughput is the devices over the time until the last was up to date, by `r.json.records`.

| Arrivals a second | Commit | Up to date a second | Returning p50 / p99, s | Server CPU a device, ms | Largest server's peak memory, MB | Live edit, p99, s |
| --: | --- | --: | --: | --: | --: | --: |
| 20 | 206d7c5 | 20.5 | 0.1 / 2.4 | 34 | 371 | 0.1 |
| 25 | 0118cc3 | 22.4 | 1.3 / 7.6 | 40 | 450 | 2.7 |
| 30 | 0118cc3 | **29.3** | 0.4 / 3.7 | 28 | 431 | 0.4 |
| 35 | 206d7c5 | 25.5 | 4.5 / 8.7 | 38 | 483 | 3.0 |
| 40 | 0118cc3 | 24.1 | 7.2 / 11.4 | 40 | 484 | 6.3 |
| 60 | 0118cc3 | 27.2 | 9.7 / 12.9 | 36 | 510 | 7.0 |
| 300 | 206d7c5 | 26.1 | 12.6 / 17.1 | 37 | 525 | 9.1 |
| 400 | 0118cc3 | 28.9 | 12.2 / 15.7 | 34 | 520 | 5.4 |

Every device finished. The run at 25 had two violations, from a bug that 206d7c5 fixes; the others had none. Live edits are not
protected from an overload.

Those runs precede the [balancing of gateways' lines](even-lines.md). At fa18e7b, three pairs ran side by side on
an idle VM with slower cores, which 30 arrivals a second already saturate. It finished 15.4, 18.5 and 18.3 a second at that rate, and
14.4, 16.9 and 16.3 at 300, with no violation and at most 572 MB a server.
