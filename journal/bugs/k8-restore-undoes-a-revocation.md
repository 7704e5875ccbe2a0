# Restoring a whole cluster undid later revocations

Status: fixed, but for a named administrator who has not heard, which has no fix.

The manual had admitted this, and the tester of access showed it: back up, revoke, restore, and the revoked tablet reads again.

**Cause.** The list lived only in the store, and went back with it.

**Fix.** Each node keeps a second copy beside its store, which is in no backup. So a restore into the nodes' own folders loses no revocation. A node that was restored
into an empty folder knows that it cannot tell, and gives no [lease](k7-cut-off-node-serves-a-revoked-device.md). If its fellows are no better off, only
administrators are served, until one has compared its list.

I first meant to hold every restored cluster for an administrator. That is one mechanism less, but it stops a fleet whose office is out of reach after the commoner
accident, in which only the stores are lost.

My first version let an administrator do nothing but compare lists. A sync with work to upload begins with that work, and stalled for ever. My own test had nothing to upload;
`OperationsTest` found it.

**The second fix.** Nodes that all come from backups cannot tell a standing administrator from one that was revoked since: both credentials were good when the backups were made.
Only someone outside can. 0.3.0 did not ask, since that would stop every restore that followed its manual. That left the cluster to whichever administrator came first, a thief included.
Now only the device that `backup confirm --administrator` names is heard, and with no name nobody is. The name travels in the charter. It counts only on a node whose restore that confirmation covers, so a name in an old backup is void.
`backup confirm` cannot refuse to run without it: before the nodes have met, nobody knows whether enough lists are left. It warns, and `cluster status` names the command.

**What remains.** A named administrator who has not heard of a revocation also opens the cluster, until an informed device syncs. The backups and that device then hold the same bytes as if nobody had been revoked.
A rule that kept the thief out would thus keep an honest tablet out, until every administrator had synced, and one of those may be lost for good. `known-bugs/run K8` shows it.

**Cost.** The whole list is written again at each change. After the loss of all folders, nobody syncs before an administrator.

**Test.** `RestoredNodesTest.aDeviceThatWasRevokedSinceTheBackupsIsNotServed`. I saw both cases fail without the fix.
