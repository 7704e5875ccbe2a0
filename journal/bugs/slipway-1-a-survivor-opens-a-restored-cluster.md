# slipway-1: a node that had missed a revocation opened a restored cluster

Status: fixed.

The tester of the operator's tools found it, and the cause is theirs. It is a gap in the fix of [K8](k8-restore-undoes-a-revocation.md). One node was stopped while a tablet was revoked. The other two were lost with their folders, and came from
backups. No administrator was asked for, and the revoked tablet read a new report.

**Cause.** A restored node became sure of its list on the word of one sure node. "Sure" says only that a node has lost nothing, and not that it was among those that acked.

**Fix.** A node also says whether it is *fresh*: it has a lease, or has just recovered its list. Any other counts only as one kept list, of which a quorum is needed.
[capstan-1](capstan-1-two-survivors-of-a-move.md) and [capstan-2](capstan-2-a-survivor-of-an-earlier-release.md) were gaps in my first form of this.

**A wrong guess.** The proposal was to count every sure node so. But an administrator's sync makes just one node sure, and the others follow on its word; they would have waited for ever.

**Cost.** After the loss of two folders of three, nobody syncs before an administrator.

**Not covered.** Two nodes that lose their folders and start with no backup at all look like a new cluster's, and take the survivor's list. Their acked changes are lost too, which P1 does not cover.

**Test.** `RestoredNodesTest.aSurvivorThatMissedARevocationDoesNotOpenTwoRestoredNodes`. I saw it fail without the fix.
