# Deleting from a grow-only store

Snapshots' bodies and the chunks of unfinished uploads pile up. But all else rests on a set that only
grows: whatever one replica deletes, its peers bring back, and a device that misses it warns of a loss.

## Only parts go

Parts are outside the reconciled set. Nobody lists them, and a replica already stored a snapshot's header
without a body that its source lacked. So deleting parts needs no tombstone and no agreement, changes no
log, tree or cursor, and cannot set off a warning. Headers stay for ever.

## Which parts

We built the last of these. The others were rejected by argument.

| Option | Verdict |
| --- | --- |
| Reference counts | A write for each part of each item on the ack path, and a scan of old stores to begin. One wrong count loses history. |
| A snapshot's author deletes the one that it replaces | The server cannot check that claim, and sections are shared between snapshots. |
| Mark and sweep, with the marks in memory | Memory follows the largest space, and a restart starts it again. Marks of 8 bytes would let a member craft a collision. |
| **Mark and sweep, with a row for each part** | The scrub reads every item anyway. The row also holds since when the part has been idle. |

A hostile member can name any part, which only keeps it. It can push a true snapshot out of the newest
three, but readers were never offered any others, and an honest writer publishes again.

## Why no receipt covers a deleted part

The usual defence against a sweep that races a writer is a grace period, which is a guess about clocks.
Here the sweep runs on the loop that admits items, and deletes only in a task that has just marked the
log to its end. An item that comes later finds the part missing, and asks for it. So the 30 days only
save uploads. They are longer than a voyage, and counted in running time.

Three holes showed while we wrote out that argument:

- A damaged item or part hides what it needs. The space is then left alone for that pass.
- A relayed access record may be stored before its sheets of keys. If the top sheet arrives in mid-sweep,
  it needs children that have no mark. The scrub remembers needed parts that were absent, and stops
  deleting if one turns up.
- We meant to read only items whose log entry counts some parts. But an item that catch-up had passed
  over kept its entry of zero bytes and zero parts after it was mended. The scrub now reads every item.
  Mending now rewrites the entry too, since the same zero let a receipt skip the check of its parts.

The reverse problem is a rotten part that the peers have reclaimed: repair would ask for it every 4 s
for ever. A pass forgets damage to any part that history does not need.

## How well the checks see

With the reclaimer on and a grace of at most 0.5 s, 400 simulated seeds deleted only 5 parts, since an
attachment usually travels in one frame with its bundle. After we made uploads break off, 1,000 seeds
deleted 53 and the scrub found 416 damaged bodies, with no breach from either.

| Planted fault | Simulation | `ScrubTest` |
| --- | --- | --- |
| Bundles mark nothing | Caught within 10 seeds | Not tried |
| Items that arrive during the sweep mark nothing | **Missed in 500 seeds** | Caught |
| A damaged item does not stop the sweep | Not tried | Caught |

So the race is held by the unit test, which tries an arrival after each step. Snapshots are reclaimed
only there and in `OperationsTest`: simulated devices publish none.

## Getting the room back

Deleting a row frees nothing while its blob file holds one live body, and nearly all hold history.
RocksDB's standing garbage collection would copy the oldest quarter of the bodies in every compaction
that meets them, all year, for a store that hardly deletes. We turn it on only for a manual compaction,
when a tenth of the bytes are dead. That rewrite is not paced, and we have not measured it under load.
