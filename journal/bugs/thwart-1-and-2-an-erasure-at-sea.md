# thwart-1, thwart-2: an erasure at sea met a restored tablet

Status: fixed. Both were found by a tester, with their causes.

## Every sync failed as damaged (thwart-1)

A restored tablet had an unsealed photo, and read its report's erasure from a file. `PartSweep` deleted the chunks, since no item needed them. The header was then signed with another size, so it had an id that the erasure does not list, and no chunks to go with it.

| Option | Verdict |
| --- | --- |
| Drop the unsealed edits of an erased document | Some may be new, and must be held for a follow-up. |
| Seal whenever an erased document has unsealed files | Built first. It also sealed work that no erasure lists, and a test of salvages lost its subject. |
| **Seal first if the erasure lists an unsealed file's parts** | Chosen. The header then has the listed id, and goes like the original. |

A tablet on which the chunks went before this fix still needs `device salvage`.

## A resealed edit stayed readable (thwart-2)

Stores redact resealed changes only once the space has the level's record, and only a sync wrote that. `confirm` now writes the founding level's record. A raised level still waits for a sync, since only the cluster can judge a raise, and the raise takes one anyway.

The record shifted the simulation's dice, which showed that one story had relied on a restored tablet drawing a large bundle limit. It now sees to that.

## Seed 300000067 was the checker's fault

A simulated disk may keep some of a failed transaction's writes. It kept an erasure, whose first observer then failed to write. The ledger observed last, so it never heard of an item that was later acked.
It now observes first. The seed passed with that change alone.
