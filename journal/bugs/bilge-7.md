# bilge-7: adding a node did not end a full cluster's stop

**Found** by a tester of the operator's tools. With three full disks, the status advised `cluster add`. The partitions moved within 20 s, and saves were still refused.

**Cause.** The room of deleted bodies is given back after an hour with no deletion, whether or not saves wait for it.

**Fix.** On a full disk the quiet time is 2 s. The rule is now `CompactionTimer`.

**Test.** `CompactionTimerTest.aFullDiskWaitsOnlyForAShortPauseAndIsNotCompactedInVain`. It came with the class, so only the tester's script was seen to fail.
