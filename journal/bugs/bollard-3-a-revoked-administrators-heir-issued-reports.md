# bollard-3: a key that a revoked administrator promoted issued reports that verified

**Found** by the tester of issued reports. Offline, the revoked tablet promoted a new key, which founded a space and signed in it.

**Cause.** The fix of [stamp-5](stamp-5-a-leavers-true-report-is-refused.md) judged the authors of records and seals, but not the issuers in the founder's credential.

**Fix.** A report also names those certificates (`IssuedReport.certifiers`). One by a revoked device counts only if the public file upholds it, or the space.
`org show` upholds the promotions that the revocation keeps, and the spaces that are not in doubt. Upholding only spaces would refuse those that an honest administrator founds after the file was made.

**Test.** `UpheldWorkTest.onlyAnAdministratorWhomALeaverPromotedInTimeFoundsSpacesThatIssue`.

**Cost.** `org.json` grows by a hash for each such promotion and space. Issued files are unchanged.
