# An issued file showed what internal fields there are

**Found** by a tester, with the script `clerk-10-an-issued-file-shows-what-internal-fields-there-are.py`.

**How it showed.** `--whole` had a blank internal field's title and guidance. The usual copy had an empty section or row wherever only internal cells were filled in.

**Cause.** The copy kept what it had emptied, and the whole file has the schema.

**Fix.** The copy has no blanks, and no heading for a section with nothing public in it. `--whole` is refused. See [the decision](../copy-from-public-fields.md).

**Test.** `NothingInternalTest.twoReportsThatDifferOnlyInWhatIsInternalGiveTheSameCopy`, with 40 random forms, failed at its second seed without the fix.

**Cost.** Programs that read `doc verify --json` find a blank field absent.
