# salvor-9: "current as of" outlived a loss that the same sync found

Status: fixed.

**Found** by a tester, with `salvor-9-current-as-of-outlives-a-loss-that-the-same-sync-found.py`. A round ended late, the cluster was restored, and the same sync found its photo lost and ran out of time. It said "Everything is saved".

**Cause.** `ClusterSync` kept the late round's time through all that followed, but for a move of hosts.

**Fix.** It is dropped when the generation changes, and at the end if anything is doubted or lost. The fleet's status gets the same answer.

**Test.** `LastCopyStoriesTest.aSlowSyncIsNotCurrentOnceItHasMetARestore`. It costs nothing.
