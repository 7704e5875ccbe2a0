# ci-1: two apps outlived the test that started them

**Found** by CI, which refused a commit: `NearbyTest.twoAppsWithNoClusterSeeEachOthersEdits` passed its assertions, and JUnit then could not delete its folder.

**Cause.** The test's script signalled its two apps at its exit, and did not wait for them. They were still closing their devices while the folder was deleted.
The failure itself did not come again in 14 runs. But a watch on every process's working folder showed both apps alive in a deleted one in all 14.

**Fix.** A script that signals a process waits for it. `NearbyTest` had the mistake twice, and `ServerStartTest` once. No assertion changed, and the product is as it was.

**Wrong guess.** That an app makes a new file as it stops. An idle one only removes four. CI's output did not name the file that could not be deleted.

**Elsewhere.** The same watch, over a whole run of CI, found two more. `SyncFilesTest` and `StorageControlTest` each started a cluster beside the one that `WithPort` gives them,
and so never stopped that one. Neither had failed yet.
