# ledger-4: a revoked approver's report verified

**Found** by the tester of the known issues. A revoked tablet signed and issued a report, and it verified against that day's `org.json`.

**Cause.** The verifier had no revocations.

**Fix.** `org.json` names the revoked devices. It is the root of trust already, so they need no signatures. `doc verify` refuses a file whose signer is among them, or any admin in its line of grants, since a stolen admin's tablet can appoint a fresh key.

**Test.** `IssuedReportTest.theOrganizationsFileNamesARevokedSignerOrGrantor`, which needs the fix to compile. The tester's script failed before.

**Cost.** The only time in a file is the signer's. So a leaver's honest reports, and all from a space whose founder is revoked, are refused too under a newer `org.json`. The message says that they are unaltered, and to have them issued again and compare. Under the `org.json` of their day they verify.
