# What a sync costs its device

All figures come from a 32-core AMD EPYC VM with JDK 17, at a load average of 50 to 105. So CPU time
and counts decided, and wall times mean little. None came from MEASUREMENTS.md.

## A device in 7,000 spaces

A sync with nothing to do had been seen to take 15 s. A throw-away program founded 7,000 spaces on
three servers, then synced four times in a fresh process. One round sends 1.08 MB, which gives the
number of rounds.

| | Rounds | CPU of the syncing thread, first sync | Later syncs |
| --- | --- | --- | --- |
| Before (two runs) | 2 to 4 | 2.8 to 2.9 s | 1.4 to 3.0 s |
| b335b6b and later | 1 | 0.9 to 1.1 s | 0.2 to 0.4 s |

There were two causes. The lease began at 250 ms for any number of spaces, so rounds repeated until
it had doubled enough. And each round listed the device's spaces three times, twice under the lease,
loading the access records of every space through a cache of 1,024.

- The lease now grows by 1 ms for each space. It is released as soon as the round ends, so a longer
  one holds writers up only if the release is lost.
- Membership comes from the summary row that each space already had, unless an access record is newer
  than the row. A larger cache was not tried: it would not help a fresh process.
- The list is kept until a notice or an access record arrives.

The price: a sync no longer reads every access record, so a damaged one is found when the space is
next used, and mended by the sync after that.

**A slower device.** Stopped for 27 ms of every 30, the process needed three rounds for its first sync
and one for its second. With the JIT off (`-Xint`) it had not finished after 100 s. Why was not
profiled; what remains under the lease is linear in the spaces, so some such limit exists.

**Memory.** We took the large resident size for uncollected garbage. That was partly wrong: with a
64 MB heap, the fourth sync ran out of memory, and a histogram showed the rounds of all four. A closed
link lingers for 30 s, and through the loop's timers it held them. Rounds now cancel their timers
(a16841f), and six syncs in a row pass with a 48 MB heap.

## A sync with nothing to do

It met its goal unchanged, narrowly. `SyncCostTest` sees one `Read`, its answers and a `Release`:
1,616 bytes of frames for three spaces and the inbox. At the socket of a connected device, with TLS
and HTTP/2, eight such syncs moved 1,741 to 1,968 bytes. With the handshake it was 4,084.

## A live edit

The load was 120 subscribed devices that edit once a second: 2,836 edits, each pushed to 7.2 others.
Each pair of runs ran side by side, on freshly started servers.

| Server CPU for each edit, all four servers | First pair | Second pair |
| --- | --- | --- |
| A read beside the upload, then the leased read | 15.5 ms | 15.2 ms |
| Only the leased read, which names what was pushed (63310d6) | 14.0 ms | 13.5 ms |

We expected more than a tenth. The p99 from edit to shipmate did not improve (263 and 233 ms before,
467 and 333 ms after); at this load we cannot tell that from noise. `knobs/many-live.json` then passed,
in one run, with a p99 of 296 ms against the goal of 100.

What is left on the servers: network threads 36%, shards 31%, the JIT 23%, the gateway 9%. Each
follower gets every push three times. A gateway that dropped the repeats would send a third as many
frames of that kind to devices; it now does.

## A returning device

| Tried | Result | Kept |
| --- | --- | --- |
| At an ack, compare the stored bundle with the one sent, instead of parsing and hashing it again | In one pair of profiles of 240 devices, reading stored items fell from 13% to 7% of the syncing threads. Their total fell by 2%, which is noise. | Yes |
| Hash a bundle's changes and tree in one buffer (345d7e5) | 348 bytes allocated a change instead of 666, but 306 ns against 307 to 323: no time saved. | Yes, for the garbage |

What is left there: signatures 22%, parsing and hashing 18%, SQLite commits 16%.

Considered, and not built:

- **Not checking the third replica's answer.** It only moves a cursor. That would save at most a third
  of the answers' checks, and the rule that every answer is checked is worth more.
- **Keeping the lease through a small fetch** was refused here, and [built later](slow-links.md).

## Storing a download

The measurements of this step were lost. The outcomes are those that its commits give.

| Tried | Why, or the result | Kept |
| --- | --- | --- |
| Gather writes, and remember index lookups (fbdd7e7) | Storing one bundle looked up the same few rows about ten times through JDBC. | Yes |
| Sixteen index rows to a statement (fbdd7e7) | It saved nothing that could be measured. | No (f8c5b3a) |
| Wait for the next frame before committing, until another thread wants the device (6670e4c) or 4 MiB are written (94f2ce7) | A turn used to commit whenever the next frame had not yet arrived. | Yes |
| A rollback journal for bulk downloads (9af3602) | The write-ahead log puts a photo on disk twice. The journal wrote a third less, but the sync took no less time. | No (d28f8aa) |
| An idle syncing thread shares a frame's signature checks (9425be6) | No result was recorded. | Yes |
| Snapshot upkeep pauses after a sync or a call (7292c08) | It took the lock before `sync()` had returned, and each later call waited for a step: an eighth of a plain sync. | Yes |

[heavy-knobs.md](heavy-knobs.md) has the profile after all of these.
