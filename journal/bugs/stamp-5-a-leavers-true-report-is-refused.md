# stamp-5: a leaver's true report failed both tests for a forgery

**Found** by the tester of the fixes to sign-off. Once its signer was revoked, a file of 0.4.0 did not verify under a fresh `org.json`. With a wide table, it could not be issued again byte for byte either.

**Cause.** The fix of [ledger-4](ledger-4-a-revoked-approvers-report-verifies.md) refused all that rests on a revoked key, since a file has no trustworthy time. And nothing drew the first layout of such a table any more.

**Fix.** The firm knows what came in time, so `org show` lists the hashes of the revoked devices' seals and records that count (`UpheldWork`), and `doc verify` refuses only the rest. Listing records, and not only seals, lets a space whose founder has left go on issuing under one `org.json`.
A thief's grant to a key of its own can be early enough to count, so the file names such strangers as revoked. `doc issue --first-layout` gives 0.4.0's bytes. Making that the default for old seals would bring back [muster-5](muster-5-an-issued-report-drops-numbers.md).

**Rejected.** A time of revocation in `org.json`: the thief sets the clock. Receipts in the file: 0.4.0's files have none.

**Test.** `UpheldWorkTest` and `IssuedReportTest`, which need the fix to compile. The tester's script failed before, and ledger-4's still passes.

**Cost.** `org show` reads every document of each space that had a revoked member, and grows by 43 bytes a hash. Its size hints at how much they signed. An erased report of a leaver verifies only under an earlier `org.json`.
