# What limits the heavy knobs

## The problem

At 991ed57, seven of the [one-knob workloads](#every-knob) had a p99 of 1.8 to
22 s. All 240 devices shared 8 cores, and nothing showed whether the product or the simulator set those
times. `scattered-edits` had never finished.

All runs here are `taskset -c 16-31 ./blindrelay fleet run workloads/knobs/NAME.json` on a 32-core AMD
EPYC VM with JDK 17. Other tests used the other 16 cores and the same disk. None had a violation. Times
are in ms.

## The profile

One run each at b3c81b4, with async-profiler on the simulator and on one server. Cores and disk were
sampled every second. Shares are of all the simulator's CPU samples.

| Workload | p50 / p99 | CPU a device | Busiest second: devices' cores, a server's, disk | Signatures | SQLite writes | Snapshot upkeep |
| --- | --: | --: | --: | --: | --: | --: |
| `large-photos` | 1,516 / 6,379 | 404 | 98%, 90%, 96% | 5% | 40% | 4% |
| `shared-edits` | 279 / 4,003 | 402 | 100%, 38%, 55% | 25% | 19% | 16% |
| `surge` | 695 / 1,404 | 129 | 90%, 45%, 55% | 17% | 11% | 12% |
| `scattered-edits` | 60 / 355 | 266 | 67%, 32%, 33% | 30% | 20% | 15% |
| `many-spaces` | 93 / 299 | 266 | 82%, 30%, 47% | 40% | 13% | 6% |
| `many-new-devices` | 47 / 285 | 180, over 480 | 98%, 28%, 45% | 31% | 12% | 11% |
| `many-live` | 77 / 167 | 321 | 64%, 45%, 74% | 16% | 24% | 6% |
| `hot-document` | 34 / 91 | 284 | 66%, 23%, 33% | 8% | 9% | 46% |

"CPU a device" includes the live devices and the simulator. "SQLite writes" is all under
`BufferedEngine.flushThen`, so it includes scans.

## Whose limit it is

Over the middle of the curve, 18 devices arrive each second. So 8 cores are full at 440 ms a device, and
sooner when ships arrive together. Three tests agree that the queue is the simulator's.

**The same devices, further apart.** Two throw-away copies had `window_s` 96 instead of 24. A crew still
arrived within 2 s, and each device had about as much to do.

| | Received by a device | p50 / p99, as written | With four times the window |
| --- | --: | --: | --: |
| `shared-edits` | 5.3 MB as written, 4.7 spread out | 279 / 4,003 | 108 / 236 |
| `large-photos` | 29 MB in both | 1,516 / 6,379 | 145 / 392 |

That unloads the servers too. For `shared-edits` they were never the limit, at 38% of their cores. For
`large-photos` it does not tell the disk from the devices' cores or the servers'. Three later runs without
the profiler do: each had the disk 98% busy or more, writing 1.7 to 2.3 GB/s, while in one of them the
devices' cores stayed at or under 81%. Their p99s were 2,230, 5,599 and 9,336. The devices take 7 GB and
write it twice, to SQLite's log and its file, on the disk that the four servers use too. The disk's
figures include the other tests' writes, which at times kept it busy under light workloads too.

**Time spent without a core.** Results now give it, as `returning_core_wait` (6eaf0d7). It counts only the
calling thread, from its first instruction, so it is a lower bound: in one `surge` run it was 79 at p50,
while opening the store, which takes 2, ended 1,366 after the device was due.

**The same code on a slower day.** Within an hour the VM's cores lost much of their speed, for a reason
that we did not find. With b3c81b4 unchanged:

| | CPU a device | p99 | Later: CPU a device | p99 |
| --- | --: | --: | --: | --: |
| `hot-document` | 284 | 91 | 583 | 1,751 |
| `surge` | 129 | 1,404 | 211 | 4,501 |
| `scattered-edits` | 266 | 355 | 448 | 591 |

So a row near the limit says more about the machine than about the product. The table in the docs was made
on the slower cores.

## The gap that was the product's

`scattered-edits` finished, in 204 s. For 86 s of its set-up, one ship's devices took turns to fetch a
document of 100,000 bundles and audit its snapshot. Each step of an audit listed all of the document's
bundles twice, under the device's lock, to add about 2,200 of them. That is quadratic, and not peculiar to
the simulator: a document that is edited live has a bundle for each change, and closing a device waits for
the audit.

| Option | Outcome |
| --- | --- |
| Make a step longer in a longer document | Not built. An edit would wait longer for the lock. |
| Store the place beside the kept replay | Not built. It changes a stored format, to save two listings after a restart. |
| **Keep the remaining positions in memory** (eaedf1d) | Chosen. They are used only if the kept replay and the log are still those that they were made for. |

A throw-away program timed one audit on SQLite, on two cores, old and new alternately, three times each.

| Bundles | Before | After | Median step, before | After |
| --- | --: | --: | --: | --: |
| 100,000 | 5,393 to 5,541 | 2,427 to 2,565 | 118 to 122 | 49 to 50 |
| 400,000 | 58,585 to 64,445 | 9,338 to 12,318 | 315 to 353 | 47 to 55 |

The longest step did not improve: 580 to 630 before and 659 to 1,025 after, at 400,000. That ship's part of
set-up fell from 86 to 68 s, and on the slower cores from 118 to 84 s. No sync waits for an audit, and we
claim no gain in any p99. Pairs of runs, before and after, differ both ways by more than the change could
cause: `scattered-edits` 355 and 216, then 591 and 533; `hot-document` 1,751 and 614; `surge` 4,501 and
5,089; `large-photos` 5,599 and 9,336. Two more pairs overlapped on the same cores by mistake, and are void.

## What is left

- **Signatures** are the largest cost wherever bundles are small. A new device that takes 100,000 bundles of
  one change needed 6 s, and 12 s on the slower cores. A later bundle names an earlier one's id, but the id
  does not cover the signature, so P2 lets no check be skipped.
- **Validating an author's key**, once in each process, is 10% of `many-spaces`. Remembering it would be a
  new stored row. Items that come inside an answer, also 10% there, are checked on the syncing thread alone.
- **Photos are written twice** on a device. [A rollback journal](device-sync-cost.md#storing-a-download)
  did not save time. Files of their own would be a new stored format, and were not tried.
- **Audits** are 28% of `hot-document`. They run in the background, but on shared cores they delay others.

## Wrong guesses

- We expected `many-live`, `many-spaces` and `many-new-devices`, at 10 to 13 s in the old table, to need
  work. Without any, all three were under 300 ms. But on the slower cores they took 0.6, 3.9 and 5.9 s, so we
  cannot say how much the [earlier work](device-sync-cost.md#storing-a-download) gained.
- `scattered-edits` was taken for a hard storm. It was the set-up that was long.

## Every knob

Each row is **one run** of `taskset -c 16-31 ./blindrelay fleet run FILE --out r.json` at ace895f, unless
its heading names another commit, on a VM (AMD EPYC, 32 cores, 126 GiB, Linux, Java 17.0.15). **No run had
a violation.** The four servers had 2 cores each, which leaves **8 for all the devices**. Other tests used
the other 16 cores and the same disk. Single runs do not show the spread, so small differences mean
nothing. Times are in ms.

| File | Change | Returning p50 / p99 / max | Waiting for a core, p99 | Server CPU a device | Devices' CPU a device | Live, to a follower's store, p50 / p99 | New device, p99 | Largest server's peak memory, MB |
| --- | --- | --: | --: | --: | --: | --: | --: | --: |
| `port-small.json --no-faults` | None | 62 / 238 / 244 | 47 | 91 | 226 | 11 / 130 | 1,253 | 381 |
| `long-bursts` | Bursts of 100 to 1,000 edits | 42 / 202 / 271 | 24 | 76 | 153 | 9 / 80 | 191 | 375 |
| `no-peer-syncs` | No syncing at sea | 55 / 231 / 260 | 32 | 76 | 229 | 10 / 62 | 1,246 | 387 |
| `daily-peer-syncs` | 60 rounds of it | 83 / 338 / 367 | 48 | 129 | 198 | 10 / 68 | 1,188 | 347 |
| `lost-tablets` | Half of each crew never arrives | 46 / 185 / 227 | 3 | 112 | 220 | 8 / 25 | 1,022 | 365 |
| `flat-documents` | `doc_skew` 0 | 60 / 185 / 264 | 12 | 86 | 184 | 9 / 170 | 1,072 | 393 |
| **The devices' cores fill** | | | | | | | | |
| `many-live` | All 240 devices ashore edit live | 133 / 571 / 666 | 166 | 234 | 513 | 13 / 206 | 2,165 | 389 |
| `scattered-edits` | Bursts of 1 edit | 175 / 1,145 / 1,573 | 356 | 125 | 474 | 16 / 156 | 12,531 | 435 |
| `hot-space` | `space_skew` 2 | 161 / 1,380 / 1,653 | 338 | 101 | 369 | 11 / 120 | 1,332 | 395 |
| `hot-document` | `doc_skew` 3 | 410 / 1,420 / 1,489 | 785 | 104 | 568 | 28 / 510 | 7,792 | 407 |
| `shared-edits` | Half of all bursts go to shared spaces | 518 / 2,220 / 2,701 | 1,406 | 120 | 489 | 12 / 226 | 4,799 | 432 |
| `many-spaces` | Each device follows 20 shared spaces | 907 / 3,896 / 4,068 | 1,342 | 122 | 483 | 15 / 328 | 4,142 | 400 |
| `surge` | The same arrivals in a tenth of the time | 2,010 / 5,468 / 5,605 | 332 | 69 | 230 | 23 / 159 | 5,764 | 389 |
| `many-new-devices` | 240 new devices | 1,148 / 5,856 / 6,284 | 1,058 | 71 | 326 | 33 / 1,726 | 8,351 | 431 |
| **The disk is saturated** | | | | | | | | |
| `large-photos` | Photos of 1 to 5 MB | 3,704 / 7,384 / 7,966 | 1,535 | 269 | 452 | 126 / 3,175 | 6,244 | 733 |
| **The link sets the time** | | | | | | | | |
| `mobile-link` | 10/30 Mbit/s and 60 ms for each device | 1,189 / 2,199 / 2,545 | 46 | 100 | 273 | 71 / 244 | 5,746 | 386 |
| `port-call-link` | The link and drops of `port-call.json`, with crews spread over 40 s | 913 / 3,502 / 5,606 | 9 | 152 | 350 | 70 / 1,560 | 5,406 | 378 |
| `frequent-drops` | A one-second outage every megabyte | 2,093 / 8,347 / 12,760 | 69 | 99 | 261 | 8 / 1,010 | 19,322 | 400 |
| `satellite-link` | 5/20 Mbit/s and 600 ms for each ship | 14,588 / 20,429 / 21,023 | 84 | 140 | 401 | 5,544 / 16,736 | 18,751 | 389 |
| **Faults, at 9b31876** | | | | | | | | |
| `port-small.json --no-faults` | None | 60 / 309 / 320 | 37 | 89 | 229 | 10 / 132 | 1,104 | 388 |
| `pause` | A server is frozen | 61 / 369 / 421 | 30 | 85 | 216 | 10 / 82 | 1,106 | 398 |
| | The 79 devices that it caught | 81 / 421 / 421 | | | | | | |
| `isolate` | A server is cut off from its peers | 57 / 240 / 249 | 29 | 84 | 219 | 9 / 97 | 1,030 | 387 |
| | The 79 devices that it caught | 59 / 249 / 249 | | | | | | |
| `wipe` | A server loses its disk | 59 / 181 / 224 | 34 | 172 | 230 | 10 / 95 | 918 | 420 |
| | The 79 devices that it caught | 57 / 224 / 224 | | | | | | |
| **At 991ed57, on an idle VM with 24 cores for the devices** | | | | | | | | |
| `port-small.json --no-faults` | None | 72 / 168 / 194 | | 85 | | 9 / 66 | 1,735 | 333 |
| `tenfold-history` | 4.8 million changes of history | 84 / 190 / 302 | | 99 | | 11 / 42 | 2,853 | 339 |
| `rebuild` | That history, with a server wiped at time 0 and [rebuilt](../docs/internals/moves.md#copying) all through the storm | 136 / 477 / 507 | | 492 | | 12 / 69 | 2,719 | 508 |
| | The 12 devices that it caught | 166 / 477 / 477 | | | | | | |

- **Where the devices' cores fill, the p99 is mostly the simulator's.** In those rows they were at least
  95% busy for 1 to 17 seconds, while no server passed 60% of its own. At 18 arrivals a second, 8 cores
  allow each device 440 ms. Near that, a small change in the machine's speed moves the p99 tenfold.
- **In `large-photos`** each device takes 29 MB and writes it twice, to the disk that the servers use too:
  up to 1.7 GB/s in all. The cores of devices and servers are nearly full as well.
- The sections above have the profiles, and runs on faster cores and with ships
  further apart. [Another entry](slow-links.md) works out what a slow link alone needs.
- There are two new devices, except in `many-new-devices`, so their p99 is the slower one. In
  `scattered-edits` it checks over 100,000 signatures on two cores, which is the product's own limit.
- CPU is divided among all arriving devices, new ones included. The devices' CPU includes the live
  devices and the simulator.
- Setting up `scattered-edits` takes 2 to 4 minutes.
