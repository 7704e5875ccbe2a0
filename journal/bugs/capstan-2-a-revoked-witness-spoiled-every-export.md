# capstan-2: a witness's later revocation spoiled every export

**Found** by the tester of the latest fixes. A reader had once recorded a Witness at sea. Its tablet was revoked much later, and an export of a report that only the office had touched no longer verified.

**Cause.** The fix of hawser-7 judged every Witness, also of a closed case, and no public file upholds one.

**Fix.** `ExportTrust` judges a Witness only if, by the export's own records, its case may have been open for the exporter. In a closed case it holds nothing.
While there is testimony in an open case on an admin, any suspension or demotion counts as open, since a discounted record can open one again.

**Not chosen.** Upholding the Witnesses that the office has: it gets a thief's too, and an export that such a word had bent would verify.
Passing over a Witness on a device with no change in the export: a held change whose key the exporter lacks is left out.

**Cost.** An export that was made while the case was open fails once the witness is revoked, and must be made again. Nothing in it tells that word from a thief's.

**Test.** `UpheldWorkTest.theWordOfAWitnessWhoIsRevokedLaterSpoilsAHistoryOnlyWhileItsCaseIsOpen`, which also refuses an export in which the word hides a true edit.
