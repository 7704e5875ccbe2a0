# When a change was made

## Problem

An auditor asks when a figure was written, and a history had only an order. A time must not reach the host, must decide nothing,
and may add at most 5% to a change, which is 54 bytes on the wire in the relay benchmark.

## The author's clock

| Option | Cost | Outcome |
| --- | --- | --- |
| Seconds in every change | 5 bytes each, 9% of 54 (worked out, not built) | Over the budget. |
| A difference from the dependency's time | 2 bytes each (worked out) | A writer would need the time of every head, so snapshots would have to carry them. |
| One time for each bundle | 4 bytes a bundle | A bundle is sealed at the sync, which may be three weeks after the edit. |
| **Minutes, left out while an author goes on in the same document and minute** | 5 bytes for each document and minute | Chosen. |

`TimesTest` writes 5,001 changes within a minute, and they grow by 5 bytes together. The relay benchmark, one run, gave 54.0 bytes a change up and 54.9 down, against the 54 that the docs had (not our figure). The worst case is one edit a minute, or each
to another document: 5 bytes each. That is under 5% only for changes of over 100 bytes. A tablet's clock drifts for weeks at sea, so seconds
would have claimed more than it knows.

The stamp takes the one opcode that was free, a page hint of 0. A mark, as undo uses, would have cost 12 bytes and an operation.

## The replicas' clocks

A receipt's context is signed as bytes, so it gained a field and no signature: 7 bytes a receipt. A device already keeps the first receipts for each item.
The history takes the latest clock of that quorum, which says "stored by". It is not the same on all devices: a reader that first syncs in March gets
a March receipt for a change of January. Storing the first time on the replicas would mend that, for a write on the hot path. We did not do it.

An export passes these times on under the exporter's signature. Carrying the receipts themselves would not help, because the organization's file does not have the
cluster's key, and the customer distrusts the host anyway.
