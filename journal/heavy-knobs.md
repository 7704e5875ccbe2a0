# What limits the heavy knobs

## The problem

At 991ed57, seven of the [one-knob workloads](../docs/benchmarks/fleet.md#one-knob-at-a-time) had a p99 of 1.8 to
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
