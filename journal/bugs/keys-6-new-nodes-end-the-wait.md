# New nodes ended a restored cluster's wait for an administrator

Status: fixed.

**Found by** the tester of revocations and keys, from the code. It is a gap in the fix of [K8](k8-restore-undoes-a-revocation.md). Adding three nodes had not shown it; I showed it by adding six.

**How it showed.** Revoke a tablet after the backups, restore into empty folders, and run `cluster add --nodes 6` before an administrator has synced. The revoked tablet was up to date.

**Cause.** Three nodes that have never had a list take themselves for a new cluster. Once a partition had moved to three of the new ones, they made all others sure of the backups' list.

**Fix.** A node that has heard from a restored one draws no such conclusion. It waits too, and records that, so that the wait outlasts a restart and the restored nodes' removal.

By the code, three nodes that hold a partition, have lost even their marks of a restore, and reach no restored node in time could still conclude so. All of that partition's data is lost by then.

**Test.** `RestoredClusterTest.nodesThatJoinMeanwhileDoNotEndThatWait`. I saw it fail without the fix.
