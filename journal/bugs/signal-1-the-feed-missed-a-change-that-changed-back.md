# signal-1: the feed missed a change that changed back

**Found** by the tester of the local API. A reader read a report while an edit was held. That was admitted before the next poll, which listed nothing.

**Cause.** A catalog compares only the states in which it is asked, and a document is read past it.

**Fix.** Reading a document tells its space's catalog, in `Sightings`. If its held edits, status or sign-off differ from its entry, it is marked, and the next page lists it whatever it shows by then.
So "saved", lost and saved again is covered too. Listing every document after each removal would have been simpler, but would miss the statuses and flood the readers.

**Tests.** `HeldFeedTest`. `FreshCopyTest` compares both feeds' readers, queries and counts with ones that start afresh, in every field, after random holds, losses, renames, sign-offs, crashes and restores.

**Cost.** In a space that has a catalog, reading a status looks its entry up, and the first read after a change writes two rows without an fsync. On a full disk nothing is marked.
