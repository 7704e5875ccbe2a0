# signal-8: an undo's id was forgotten

**Found** by the tester of the local API. After a freeing or a restore, the retry of an undo that had been made was refused.

**Cause.** The id of an undo or a choice was only in a private row.

**Fix.** The change carries it in a mark, as an edit does. The row stays: it tells of a change that a salvage gave up, and 0.4.0 kept nothing else.

**Test.** `LateRetryTest`.

**Cost.** An undo or a choice with an id reads the document's whole history once.
