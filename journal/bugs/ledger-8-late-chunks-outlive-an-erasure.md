# ledger-8: nodes kept an erased file's chunks that came again

**Found** by the tester of the known issues. A courier brought an old file and died half way. Each node kept 10 MB of the erased scan.

**Cause.** An erasure lists only top parts, so a node did not know the chunks. Nor did anything start the sweep of a top part that came again.

**Fix.** A node keeps a row for each chunk that an erasure takes. It queues one that comes again, and sweeps ten minutes after the last, or sooner with a restart or another erasure. Asking the kept index part was not chosen, since the scrub reclaims it.

**Still open.** Chunks that this replica never had, or that 0.4.0 erased, wait for the scrub if their header does not follow.

**Cost.** One empty row for each erased chunk, and a look-up for each new part in a space with erasures. Neither was measured.

**Test.** `ErasureStoriesTest.chunksThatComeAgainWithNothingThatNamesThemGoByThemselves` covers the timer and the restart, and fails with the look-up taken out. It adds the chunks to another upload, since no simulated tablet sends them again.
The seeds' search, `Sought.onNode`, excuses a late chunk only if the erasure had not taken it from that disk.
