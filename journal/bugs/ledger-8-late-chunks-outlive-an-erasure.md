# ledger-8: nodes kept an erased file's chunks that came again

**Found** by the tester of the known issues. A courier brought an old file and died half way. Each node kept 10 MB of the erased scan.

**Cause.** An erasure lists only top parts, so a node did not know the chunks. Nor did anything start the sweep of a top part that came again.

**Fix.** A node keeps a row for each chunk that an erased index part names, whether or not it ever had that chunk. It queues one that comes, and sweeps ten minutes after the last, or sooner with a restart or another erasure. Asking the kept index part was not chosen, since the scrub reclaims it.

Release 0.4.0 kept no such rows, so the first part to arrive in a space with erasures has them made from the index parts that are still there.
A node cannot know a chunk whose index part it has never seen. Uploads send that part first.

**Cost.** One empty row for each erased chunk, and a look-up for each new part in a space with erasures. Neither was measured.

**Test.** `ErasureStoriesTest.chunksThatComeAgainWithNothingThatNamesThemGoByThemselves` covers the timer and the restart, and fails with the look-up taken out. It adds the chunks to another upload, since no simulated tablet sends them again.
Two more stories beside it, of chunks that no replica ever had and of those that an earlier release erased, each found 9 copies left before the rows were widened.
The seeds' search, `Sought.onNode`, excuses a late chunk only if the erasure had not taken it from that disk.
