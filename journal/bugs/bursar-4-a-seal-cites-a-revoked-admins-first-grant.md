# bursar-4: A seal cites a revoked admin's first grant

Status: fixed for sign-offs that are made at format level 0.6.

**Found by** the tester of the purser fixes, with the cause.

**How it shows.** At sea a revoked mate makes the chief an admin, and then the master does. The chief's report counts, but fails `doc verify` until `org.json` is made again. In 0.4.0 the sign-off did not count.

**Cause.** Since [purser-4](purser-4-a-seal-cited-a-revoked-admins-grant.md), `Approvals.authority` cites the oldest grant that is not in doubt, and the chief has not heard of the revocation.
Citing the newest would bring purser-4 back. A signer cannot tell the two cases apart, so the issued file would have to prove either grant.

| Option | Why not |
| --- | --- |
| The issuer picks the grant that still counts | A report would be issued differently after a revocation, and customers are told that two issues must be equal. A file that the chief issues at sea would still fail. |
| The issuer adds any other grant of the signer's | The signer has not signed that. A seal that a thief made on a device could be moved under the grant that followed its reinstatement. |
| The signer signs each other grant, and the file has them all | Chosen. The file depends on the change alone, and verifies if any one line of grants does. |

Only grants by other admins are added, so most files are as before. 0.5.0 passes over the added words of the change, and shows the same sign-offs. It cannot verify such a file, and says that it may be of a later release.

**Tests.** Two of the eight cases of `UpheldWorkTest.aReportVerifiesJustIf…` failed before. Another test alters every seventh byte of such a file.

**Cost.** An issuer needs each of those grants. Anyone can cut the other grants out of a file, which then verifies as it would have before.

**Left.** A file still proves only one of an approver's appointments.
