# The rest was called synced after some of it fell in doubt

**Found** by simulation seed 1000000023, on the trial of spare copies (9c8d1b9d), which only shifted the dice.

**Cause.** A sync beside a stopped partition synced the rest at 2.8 s, and waited. Then a replica's copy of a space's founding record rotted. An upload of a later edit learned that the replica lacked it, and queued it as doubted.
The sync timed out at 14.6 s, before the record was acked again, and gave the verdict of 2.8 s: "the rest is saved". The device's own status said otherwise. Nothing was lost, and the record stayed queued.

**Fix.** At a timeout, that verdict stands only if no work outside the named spaces is doubted or lost. Otherwise the sync is simply late. No message changes before the timeout.

**Not chosen.** Dropping the verdict at every retry would withhold a true one from most callers who wait. Dating "saved" like "fetched" would loosen the promise and its check.

**Test.** `StoppedPartitionStoriesTest.theRestIsNotSyncedIfSavedWorkFallsInDoubtDuringTheWait` fails without the fix, with the seed's message.
