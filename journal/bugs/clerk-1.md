# The customer's copy had a guessable hash of an internal column

**Found** by a tester, with the script `clerk-1-the-copy-has-a-guessable-hash-of-an-internal-column.py`.

**How it showed.** A table was imported with an internal column as its key. From the rows' ids in `doc verify --json`, the tester had both staff numbers after 100,000 guesses.

**Cause.** An import derives a row's id from its key, with no salt, so that two imports apart find each other. The copy was the report less its internal fields, and so kept every id.

**Fix.** The copy is built from the public fields, and a table with an internal column gives no ids. A row that is carried into a table with no such column gets a new id. An import refuses to name new reports by an internal field. See [the decision](../copy-from-public-fields.md).

**Test.** `NothingInternalTest.twoReportsThatDifferOnlyInWhatIsInternalGiveTheSameCopy`, with 40 random forms, failed at its second seed without the fix. So did `aReportIsNotNamedAfterAnInternalColumn` and `CarryOverTest.aRowLeavesTheIdOfAnInternalKeyBehind`.

**Cost.** Such a table's own numbering in `id` is not shown either; it needs a column. 0.6.0 cannot issue what 0.7.0 signs on a form with internal fields, though it verifies the file.
