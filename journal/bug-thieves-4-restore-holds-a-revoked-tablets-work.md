# After a restore, a revoked tablet's saved work can be held

Status: open. It came with the fix of [K8](bug-k8-restore-undoes-a-revocation.md).

The tester of the new rules for thieves found this. A tablet's report is saved, the tablet is revoked by an administrator who has not seen the report, and the cluster is restored to before both. A shipmate uploads the report again, and it is held.
That is reported, and `space admit` brings it back.

**Cause.** The revocation now outlives the restore, so the report reaches the replicas after it.

To the replicas that is the same as a thief's edit that the shipmate has carried in. Receipts do not help, since a late edit gets them too. Keeping whatever comes after a restore would let the thief's edits in again, which is worse, so I left it.
What [the revoker knew to be saved](bug-thieves-1-demotion-after-a-restore.md) is kept. A fix would need each receipt to say which revocations its signer knew, and the shipmate to show it. I had no time for that.
