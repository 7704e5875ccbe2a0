# muster-20: a revoked admin appointed and withdrew approvers

**Found** by the tester of people and sign-off. On a shipmate that knew of the revocation, the new approver's report was `signed`, and a saved one `withdrawn`.

**Cause.** `OpenCases` doubted records by a list of kinds, and a note fell only once it was known to be late.

**Fix.** `OpenCases.counts` answers for any admin's record, and appointments, withdrawals and admissions ask it. Requests for erasure are doubted alike. A revoked admin's note from a shipmate starts the doubt as it is stored. Discounting every note in the rights was rejected, since a note may be what carries a demotion over.

**Test.** `SignOffTest.aRevokedAdminNeitherAppointsNorWithdrawsWhereThatIsKnown` failed before.

**Cost.** At sea, an appointment by a revoked admin that nobody aboard knows to be saved does not count until one of them syncs.
