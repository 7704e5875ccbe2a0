# Open finds of 0.6.0

Testers who wrote none of the code found these. No fix has been tried, and the causes are from reading.

| Bug | Seen | Cause | What to try |
| --- | --- | --- | --- |
| rudder-5 | An online tablet heard of its own removal after 55 s, and meanwhile called held edits saved. 0.5.0 too. | No push or ack tells a device of it. | Have a replica wake a watcher whose rights a record has changed. |
| thwart-1 | A restored tablet with an unsealed photo read its report's erasure from a file, and then failed each sync as damaged. 0.5.0 too. | `PartSweep` deletes the chunks, since only an unsealed edit needs them. The header is then made with another size, and so with an id that the erasure does not list. | Drop the unsealed edits of an erased document before the sweep. |
| thwart-2 | After `erasure confirm --offline`, a resealed edit stayed readable. | Only a sync with the cluster publishes the space's level record. | Write that record with the erasure, in an organization that was founded at the level. |
| rudder-4 | With the caret in half a date, the open report showed no arriving edit for 20 s. | The date will be an edit of the version before it, so the page holds that version without a limit. | Hold only the date's own field. |
