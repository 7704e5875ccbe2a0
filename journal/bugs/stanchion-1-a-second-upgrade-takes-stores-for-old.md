# stanchion-1: a second upgrade took sound stores for old ones

**Found** by the tester of the servers' fixes.

**How it showed.** A cluster was upgraded, taken back to 0.4.0 by restoring that release's backups, and later upgraded again. Every partition waited, and `backup create` called the stores old. Nothing was lost.

**Cause.** 0.4.0 leaves `last-fsync` in place, and the store lacks the fsync that it names. Runs have random names, so a later run looked like an earlier one, which counts as a restore since restores-3.

**Fix.** 0.4.0 writes `last-run` within 5 s of each start. This release moves that file to `last-seen` when it starts, so one that is there shows that 0.4.0 has run since. The note then says nothing, as at a first upgrade.

**Weighed.** Trusting any store that 0.4.0 wrote last would also trust a disk from before the upgrade that is mounted by mistake. Ordering runs by the clock would trust an old store after a clock went back.

**Test.** `FsyncNoteTest.aStoreOnWhichAnEarlierReleaseHasRunSinceIsNotOld` failed before.

**Cost.** The first start after 0.4.0 cannot tell an old store, as at any upgrade. 0.3.0 and earlier leave no such sign, so whoever goes back to them deletes `last-fsync`.
