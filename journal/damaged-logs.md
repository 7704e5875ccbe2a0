# A log that is torn, or has rotted

## The problem

We had trusted RocksDB's point-in-time recovery to keep a prefix of the log. The fault report said that one flipped bit
drops fsynced batches in silence, and that a torn log can open with a gap. A gap is the worse of the two. A replica saves
its cursor in a peer's log after the items that it covers, so with a gap it can keep the cursor, lack the items, and
never ask for them.

To find the gaps, `DamagedLogTest` makes each batch take exactly 1 KiB of log, so that damage can fall between batches.
On the released code, 10 of its 12 cases failed:

| Damage | The store opened with |
| --- | --- |
| A flipped bit (3 cases) | A prefix, and no word of the rest |
| A page of zeros (4) | A gap. RocksDB takes zeros for preallocated room, and goes on at the next 32 KiB block. |
| An older file that ends between batches, with a whole one after it (2) | A gap |
| A flipped bit, after the bodies' buffer had been flushed (1) | Nothing: "Column family inconsistency", until an operator rebuilds the node |

Our first version of the last case closed the store before the flush had ended. It failed on the released code, but only
for the silence, and we nearly took that for the answer. It now waits for the flush.

## Gaps

| Option | Verdict |
| --- | --- |
| `AbsoluteConsistency` | Argued only: an ordinary power cut would leave a store that does not open. |
| `track_and_verify_wals` | Argued only: it compares files, and does not look inside one. |
| A counter in every batch, checked after recovery | Argued only: it costs every write, and finds the gap once it is too late to stop there. |
| **A filter during the replay** | Rows are numbered without a break, so each batch must start where the last ended. It costs only at opening. |

The filter cannot see a gap before its first batch, so it also looks for a live file that is empty or starts with zeros.
Atomic flushes keep the three tables at one moment.

A false alarm would drop sound data on every node at once, so we checked the other side too. Stores of 50,000, 90,000 and
130,000 bundles that the released code had left with two or three live files opened whole. `chaos` now fails if a node that
was only killed says that its disk went back.

## Knowing

Damage in the fsynced part and a tail that was never written look the same in the log, so the length that was fsynced
must be kept elsewhere. A second fsync would be on the way to every ack. We write 16 bytes to a file after each fsync, and do
not fsync it: it can then lag, but never raise a false alarm. The node's safety does not rest on it, since every start
catches up from both peers.

## Cost

One thread wrote three index rows and a body for each bundle, with a sync every 100, with the optimizing compiler off. Each
cell is two runs on a 32-core VM that other work kept busy, so only the byte counts are exact.

| | Before | After |
| --- | --- | --- |
| CPU a bundle, µs; 600,000 of 1,200 bytes | 35.5, 30.0 | 33.4, 37.2 |
| Written for those, MB | 1,713, 1,711 | 1,822, 1,822 |
| CPU a bundle, µs; 90,000 of 260 bytes | 29.1, 30.9 | 30.6, 29.8 |
| Reopening those, with 42 MB of log, ms | 1,358, 1,737 | 1,968, 1,737 |

That is 6% more written. About a third of it is the 37 MB that the earlier code still had in its log when the run ended.
The times cannot tell the two apart.
