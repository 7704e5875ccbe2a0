# A tablet's CPU, profiled in the whole storm

**Problem.** After [the first round](tablet-cpu.md), a device of `busy-small.json` cost 0.91 of a32073fe's CPU, against a goal of 0.6. The devices' cores overflow at 600 ms, and that set the p99.

## Method

async-profiler sampled the devices' process from time 0 to the storm's end. *Whole* is `busy-small.json` with seed 640217 on a quiet 32-core AMD EPYC VM. *Small* is
the same with 4 servers, no faults and 0.15 of everything else, on four cores of a busy machine. Figures are ms for each arriving device, from **one run each**.

**The small fleet misled us**, here and in the first round. It keeps the ratios of spaces to devices, but a device there meets 90 new keys, and in the whole one about 700 (estimated from the time).
It showed keys and signatures as a seventh of the cost. They were over a quarter.

## Where it went, and the floor

| Whole | 9ef06453 | After the store's and the simulator's changes | Floor, estimated |
| --- | --: | --: | --- |
| Signatures | 100 | 97 | 30: about 1,050 checks of 28 µs, on a core that is not shared |
| Testing new keys | 59 | 59 | 13 |
| SQLite: commits | 65 | 26 | 6: one fsync for each live edit that is pushed, and four for a port sync |
| SQLite: writes | 52 | 34 | 10, at 1.3 µs a row |
| SQLite: reads | 33 | 16 | 3 |
| Replaying documents, and their snapshots | 55 | 47 | 15, for the replay alone |
| Hashing; encrypting rows | 14; 11 | 14; 10 | 10; 3 |
| The simulated links | 42 | 19 | |
| The compiler; the collector | 31; 16 | 25; 17 | |
| **The process**, with a flat rest | **640** | **494** | About 100, with TLS |

The host kept the first run waiting three times as long as the second, which flatters the gain: rows that did not change fell by up to a seventh.
Counts in the small fleet showed no repeated checks: a returning device made 451 for 446 bundles received, and 60 for attachments, answers and receipts. Handshakes are 2 ms.

## Each change

| Change | What it concerns | Before | After | Fleet |
| --- | --- | --: | --: | --- |
| A pushed bundle of several changes waits up to 500 ms for others | Live devices' commits, with their writes | 40 | 21 | Small |
| Items that arrive together share a row of the topic index | Returning devices' writes | 17 | 12 | Small |
| A device keeps its logs' ends in memory, and remembers absent rows | SQLite's reads | 21 | 13 | Small |
| [A pairing tests a key's order](subgroup-check.md) | Testing new keys | 8.0 | 2.3 | Small |
| AWS-LC checks signatures | Signatures | 42 | 27 | Small |
| A version remembers its answers while a text is reviewed | Reviews | 40 | 20 | Small; the machine was a fifth quicker in the second run |
| A space moves in the feed only once that has been read | Six rows of a push's fourteen | | | Too small to see |
| *The simulator:* a link's threads wake less often | Its links | 42 | 19 | Whole |

The first three were in one run, but concern different rows. Nothing that the simulated devices call or check has changed.

- **Pushes.** A push dirties about twelve pages of 16 KiB. A limit on all commits would have delayed live edits too, which come at the same rate in `many-live.json`. So a single change still commits at once.
  The price is that listeners hear of a backlog up to 500 ms later.
- **AWS-LC** comes with the Amazon Corretto Crypto Provider, for Linux on x86-64. It takes 130 ms to load, so only `app`, `chaos` and `fleet` install it. **An Android tablet gets none of this gain.**
  `NativeVerifierTest` holds it to the [same rule](native-verifier.md) as BoringSSL.
- **Reviews** had doubled when [long texts](long-texts.md) lost their proof by lengths. This only wins that back.
- **The simulator's** reader now takes the segments of up to 3 ms at one wake-up, never early. Its writer swings 24 KiB either side of the queue's 64.

## What made `port-dense.json` dearer

We suspected times, attachment queues and proofs. In a fifth of that workload, a32073fe took 88 ms without the compilers, and 9ef06453 took 115 on a busier machine. Snapshots rose from 10 to 19, nearly all in the review of texts:
`Settlements.isRepaired` built up to 64 texts for each dispute, and now compares lengths first. With that, reviews fell from 11.9 to 7.9; a32073fe had about 5.

One run of that fifth for each, at the same time on the same four cores, then gave 151 ms for e180c33c and 141 for a32073fe. That is 1.07, or 1.01 without the compilers, which the whole workload spreads thinner. Handling receipts rose from 2.9 to 5.5, and the compilers from 21 to 35, since there is more code.

## Tried or weighed, and not kept

| Option | Result |
| --- | --- |
| Sixteen rows to a statement | 15% of the writes in a loop by itself, and 22% if sorted. Nothing in the fleet, [again](device-sync-cost.md#storing-a-download). |
| Opening SQLite without its mutex; JDBC's batches | Nothing. |
| Pages of 8 KiB | In that loop, a small commit takes a quarter less and a large one a fifth more. |
| Checking a frame's signatures as one batch, in Java | Estimated at 33 µs each, which is worse than AWS-LC, for 250 lines of our own curve arithmetic. It would halve the cost where only BouncyCastle is at hand. |
| Taking a later bundle's signature for the earlier ones that it names | Refused. A device would keep signatures that it could not pass on. |
| A journal of small commits, applied to the tables later | Estimated at 14 ms. It needs its own recovery and salvage. It is the next step for the store. |
| Scans that leave the write buffer alone | Estimated at 4 ms. A scan must not meet a damaged row that a buffered write has replaced. |
