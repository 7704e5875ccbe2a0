# leadline-2: A replayed queue added its row twice

**Found by** the tester of the local API under load. A restored program sent an increment and then a row again, each with its id, and synced when it was told to.

**Cause.** A restored device took an increment at once, since the merge counts twins once. But the twin has another id, which the program sent as the next `seen`. No first try follows that version.

**Fix.** A restored device refuses increments too, until it holds their first try or has synced. Each answer is then the first run's, and so is each later request.
Twins remain for rollbacks that leave no trace. No promise lets an increment from before a restore be taken at sea, and one of a version that is read after it still is.

**Rejected.** Mapping each head to its twins, when a first try is looked for. Undos and choices are known by a hash of their request, which would need the same.

**Tests.** `ReplayedQueueTest` restores a tablet at a random point of a random queue, of which a random part was saved. It failed before, as did `LateRetryTest.norAnIncrementOrItsUndo`.
The tester's 1,200 queues on real processes all end right.

**Cost.** Such an increment waits for a sync, as every other write does.
