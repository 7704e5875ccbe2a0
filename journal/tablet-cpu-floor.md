# What is left of a tablet's CPU

**Problem.** A device of `busy-small.json` cost 423 ms at fbc95dbe. That is 0.74 of a32073fe's by [a chain of side-by-side runs](side-by-side-storms.md), or 0.58 of that release's runs on another VM, against a goal of 0.6.
It had also seemed to rise by a tenth since a1e1cdab. Those figures are from earlier runs.

**Result.** We found no rise. We saved about 3 ms, which is under 1%, so **the goal is no nearer.**

## Method

The workload was cut to a fifth, with four servers and seed 640217, on four cores of a busy machine. Figures are ms for each arriving device, from async-profiler.
We also recorded every call of the store by five devices, and replayed those calls alone, with fsync, to try the store's options.

## The rise

| One run each, with the workload's faults | a1e1cdab | 4aef89d6, which follows fbc95dbe |
| --- | --: | --: |
| Lookups in the store | 564,879 | 553,507 |
| Scans | 105,110 | 104,843 |
| Rows written | 1,141,751 | 1,141,987 |
| Commits | 7,140 | 7,090 |
| Bytes that a returning device received | 2,714,389 | 2,713,931 |
| The process's CPU | 432 | 429 |
| The same in a pair without faults | 436 | 442 |

Neither the schema of private rows, nor typed problems, erasure's checks or the merge's fixes showed in the profiles. The first pair did show SQLite a fifth dearer, which sent us looking for more rows.
There are none, and a later profile had it back where it was: that swing was the machine's. So we take the tenth for noise, as its ranges overlapped. We did not repeat the two commits at full size.

## Where it goes

| Four profiles | ms | Why it stays |
| --- | --- | --- |
| Signatures and new keys | 39 to 41 | About 1,000 checks, at 36 µs each in AWS-LC. The whole fleet has more new keys. |
| SQLite: writes | 26 to 30 | A returning device stores 780 bodies, and 2,550 index rows with a mirror each. |
| SQLite: commits, and closing | 25 to 32 | A returning device commits 5 times. A live one commits 190 times, two thirds of them for pushes, which a listener hears of only once they are on disk. |
| SQLite: reads | 14 to 16 | |
| The engines above it, with encryption | 17 to 20 | |
| Reviewing texts; the rest of snapshots; replaying | 16 to 19; 10 to 11; 13 to 15 | The app needs the review whenever it opens a report. |
| Parsing and hashing | 12 to 13 | Two hashes for each of 15,000 changes |
| TLS; waking threads; the simulated links | 6 to 7; 5 to 6; 15 | |
| The collector | 9 to 12 | |
| The rest | 58 to 61 | No method of ours has 3 ms of its own. |
| **All but the compilers** | **276 to 295** | |

[The floor](tablet-cpu-at-full-size.md#where-it-went-and-the-floor) is about 100. The goal would take fewer items or fewer rows for each, which changes the protocol or the stored format.

## Each change

| Change | What it concerns | Before | After |
| --- | --- | --: | --: |
| The topic index remembers that a space has no new access record | That question, which a returning device asked 170 times and a live one 880 | 2.0 | 0.2 |
| Small private rows are remembered, as absent ones were | Reading a space's state | 1.1 | 0.1 |
| Receipts are grouped by identity | Counting receipts. It is kept for [a cold sync](cold-sync.md). | 2.6 | 2.6 |

## Tried in the replay, and not kept

Each is the median of 14 interleaved rounds, in ms of the thread's CPU. These were switches in a scratch copy of the engine, so no commit has them.

| | A returning device | A quarter of a live one |
| --- | --: | --: |
| As it is, twice | 38.2, 39.9 | 35.8, 36.7 |
| No mutex in SQLite | 38.3 | 35.2 |
| Sorted rows | 38.1 | 34.9 |
| 32 rows to a statement | 36.5 | 36.2 |
| The same, sorted | 35.3 | 37.0 |
| The same, with no mutex | 37.5 | 36.9 |
| Bodies go to files from 2 KiB, not 8 | 40.7 | 36.3 |
| Pages of 8 KiB | 39.7 | 34.9 |
| Pages of 4 KiB | 44.9 | 35.7 |
| A log of 1 MiB, not 8 | 38.1 | 39.4 |

We expected small pages to halve a live device's commits, and they gained nothing. That also lowers our estimate for a journal of small commits from 14 ms to about 7, since it too saves bytes and no fsync.
It would need its own recovery, salvage and erasure, and was not built.
