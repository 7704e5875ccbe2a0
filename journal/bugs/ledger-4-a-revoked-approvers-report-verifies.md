# ledger-4: a revoked approver's report verified

**Found** by the tester of the known issues. A revoked tablet signed and issued a report, and it verified against that day's `org.json`.

**Cause.** The verifier had no revocations.

**Fix.** `org.json` names the revoked devices. It is the root of trust already, so they need no signatures. `doc verify` refuses a file whose signer is among them, or any admin in its line of grants, since a stolen admin's tablet can appoint a fresh key.

**Test.** `IssuedReportTest.theOrganizationsFileNamesARevokedSignerOrGrantor`, which needs the fix to compile. The tester's script failed before.

**Second fix.** That refused a leaver's honest reports too, and all from a space whose founder is revoked: [stamp-5](stamp-5-a-leavers-true-report-is-refused.md).
