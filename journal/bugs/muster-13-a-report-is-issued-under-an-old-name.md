# muster-13: a report was issued under a name that had been corrected

**Found** by the tester of people and sign-off. `doc sign` said Smith, and the file Smyth.

**Cause.** The name rests on the appointment, and nothing renewed that.

**Fix.** `people rename` and `approver add` appoint again if the name differs, and a device signs under the appointment with its present name. A rename does not renew one that rests on an admin who is in doubt, since that would uphold it.

**Test.** `SignOffTest.aReportIsIssuedUnderTheCorrectedName` failed before.
