# vault-11: putting the disks back does not end the wait

Status: fixed, unless the machine lost power just before it started without its disk.

**Found by** the tester of the operator's tools. Two nodes started once without their disks. The status said to put a newer disk back, and that changed nothing.

**Cause.** The mark of a lost store did not say which store was missing. An id in the store would not do, since an older copy has it too.

**Fix.** The machine's memory names the last fsync, which no older copy has. A node that finds its store missing writes that into the mark, and drops the mark if a store with that fsync comes back.
It votes in nothing while the mark is set, so that store has all that it acked. It then catches up as after a reboot.

**Weighed.** Leaving the memory untouched meanwhile would let the store resume. But the empty process has echoed its peers' incarnations, and the store would not know of those.

**Test.** `RestoredClusterTest.storesThatWereMissingAtOneStartServeAgainButOlderCopiesDoNot`.

**After a reboot.** We first thought that nothing could then name the last fsync. But a node that stops in good order can, so it now writes that into `last-fsync` beside the store, and deletes it before it next writes.
If that file has gone back too, the store is trusted no more than after any reboot. The test is `FsyncNoteTest.aMissingStoreIsKnownAgainOnlyByItsVeryLastFsync`.

**Left.** After a power cut the file names only an earlier fsync, which a snapshot may have too. Writing it before each ack would double the fsyncs. If the voters have vouched for the node, it may have acked on the empty store. Both still need `backup confirm`. The script now shows the first.
