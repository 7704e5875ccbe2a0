# A node with no lease had a reinstated tablet erase its work

Status: fixed.

**Found by** the tester of revocations and keys, whose observations these are. Version 0.2.0 has it too.

**How it showed.** A thief revokes a tablet with `--erase --force`, and the recovery key undoes that. The tablet reaches a node that was cut off meanwhile, or restored to that time. It got the annulled revocation, and erased its unsent work.

**Cause.** The gateway sent the revocation before it looked at its [lease](k7-cut-off-node-serves-a-revoked-device.md).

**Fix.** With no lease it sends a shut-out device on like any other. An administrator that its list shuts out still cannot end the wait after a restore.

**Cost.** A revoked tablet that reaches only such nodes does not hear of its revocation. If an administrator who never heard of the reinstatement ends the wait, the old order stands until an informed device syncs, as in [K8](k8-restore-undoes-a-revocation.md).

**Test.** `RestoredRevocationsTest.aNodeThatAwaitsAnAdministratorPassesOnNoOrderToErase`. I saw it fail without the fix. Three checks in `RevocationStoriesTest` showed that a node has an entry by dropping all its comparisons
and awaiting its proof. By the code that also takes a spare node's lease, so they now drop just the comparisons that carry entries.
