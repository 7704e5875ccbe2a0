# bursar-4: A seal cites a revoked admin's first grant

Status: open, and no fix was tried. `known-bugs/run bursar-4` shows it.

**Found by** the tester of the purser fixes, with the cause.

**How it shows.** At sea a revoked mate makes the chief an admin, and then the master does. The chief's report counts, but fails `doc verify` until `org.json` is made again. In 0.4.0 the sign-off did not count.

**Cause.** Since [purser-4](purser-4-a-seal-cited-a-revoked-admins-grant.md), `Approvals.authority` cites the oldest grant that is not in doubt, and the chief has not heard of the revocation.
Citing the newest would bring purser-4 back. A signer cannot tell the two cases apart, so the issued file would have to prove either grant.
