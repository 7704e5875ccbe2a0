# After a restore, no administrator could end the wait

Status: fixed.

**Found by** the tester of revocations and keys, whose observations these are. It came with the fix of [K8](k8-restore-undoes-a-revocation.md).

**How it showed.** Since the backups, a revoked administrator had been reinstated, had revoked a tablet, and had been revoked again. After a restore into empty folders every administrator's sync timed out, and nobody was served.

**Cause.** The node judged the returning entries by the backup's list, where that administrator was still out. The lists then [never agreed](keys-1-saved-revocation-comes-back-late.md).

**Fix.** A device's entries are judged after the reinstatements that come with them. That gives nobody a new power, as the same entries would pass one message later. Whatever is still marked late, as may happen
if the list takes several pages, no longer holds up the wait and is signed again.

The tester proposed taking the administrator's marks as they are. I did not: it may carry a thief's entry from a shipmate, which only the backup's list shows to be late.

The tester also saw in the code that a waiting node replies with no fsync, and that the device took this for an ack. That reply now carries the node's doubt, and acks nothing. It has no test of its own.

**Test.** `RestoredRevocationsTest.whatAnAdministratorDidBetweenTwoRevocations…`. I saw it fail without the fix.
