# vault-11: putting the disks back does not end the wait

Status: fixed.

**Found by** the tester of the operator's tools. Two nodes started once without their disks. The status said to put a newer disk back, and that changed nothing.

**Cause.** The mark of a lost store did not say which store was missing. An id in the store would not do, since an older copy has it too.

**Fix.** The machine's memory names the last fsync, which no older copy has. A node that finds its store missing writes that into the mark, and drops the mark if a store with that fsync comes back.
It votes in nothing while the mark is set, so that store has all that it acked. It then catches up as after a reboot.

**Weighed.** Leaving the memory untouched meanwhile would let the store resume. But the empty process has echoed its peers' incarnations, and the store would not know of those.

**Test.** `RestoredClusterTest.storesThatWereMissingAtOneStartServeAgainButOlderCopiesDoNot`.

**After a reboot.** We first thought that nothing could then name the last fsync. But a node that stops in good order can, so it wrote that into `last-fsync` beside the store.
If that file has gone back too, the store is trusted no more than after any reboot. The test is `FsyncNoteTest.aMissingStoreIsKnownAgainOnlyByItsVeryLastFsync`.

**After a power cut** that file named only an earlier fsync, which a snapshot may have too. The node now writes it after every fsync of the store, before anything is acked.
That also shows a store as old if it lacks only the last minute. The test is `FsyncNoteTest.aStoreThatLacksOnlyTheLastFsyncIsOld`. The earlier test's case of a power cut failed without the change.

**Weighed.** Taking any store that has the minute-old fsync costs nothing, but two recent snapshots would then lose acked work in silence.

**Cost.** Each round of writes waits for a second flush, of 32 bytes in place. Such a write alone took 0.4 ms, and 7 ms at p99, on a busy machine. The port sync was not timed again.
A node whose folder hangs, or can be neither written nor cleared of that file, acks nothing.

If the voters have vouched for the node meanwhile, it may have acked on the empty store. Its first disk is then an older one, and counts as such.

**The first script could no longer tell.** It waits for the status to say "put back a newer disk", as 0.4.0 does, and a later change had made that "any newer disk". The nodes behaved rightly.
The status has its earlier words again, since operators' scripts may look for them too. The script and its control pass unchanged, and `DepartureNoteTest` looks for those words.
