# A nearly full cluster blamed damage and grants, and never its disks

Status: fixed.

The tester of server disks made all nodes nearly full, and synced a new space. The administrator was told that an access record was damaged, and that the cluster denied its grant.

There were two causes. Every inbox with a notice counted as having damaged rights, since notices were counted as records that had failed to load; that went with
[the rights that have a hole](disks-8-damaged-removal-serves-removed-device.md). And once the full disk had kept a grant out, the next item was refused as a stranger's, which
replaced the true reason. A replica without room now gives that as the reason for any upload that it refuses. So a device that is really no member waits, and hears so once there is room.

Tests: `DamageStoriesTest.aNearlyFullClusterSaysSoOfANewSpace` for the first cause, and `aClusterThatFillsAfterTheNoticesAndBeforeTheGrantsSaysSoToo` for the second.
