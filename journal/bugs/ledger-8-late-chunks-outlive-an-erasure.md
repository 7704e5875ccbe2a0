# ledger-8: nodes kept an erased file's chunks that came again

**Found** by the tester of the known issues. A courier brought an old file and died half way. Each node kept 10 MB of the erased scan.

**Cause.** An erasure lists only top parts, so a node did not know the chunks. Nor did anything start the sweep of a top part that came again.

**Fix.** A node keeps a row for each chunk that an erasure takes. It queues one that comes again, and sweeps ten minutes after the last, or sooner with a restart or another erasure. Asking the kept index part was not chosen, since the scrub reclaims it.

**Still open.** Chunks that this replica never had, or that 0.4.0 erased, wait for the scrub if their header does not follow.

**Cost.** One empty row for each erased chunk, and a look-up for each new part in a space with erasures. Neither was measured.

**Test.** Only the bug's script, which does not cover the ten minutes' timer. Two tries at a story never got the chunks onto a node again.
