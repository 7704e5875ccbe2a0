# Open findings were dropped unsaid

**Found** by a tester, with the script `clerk-3-open-findings-are-dropped-unsaid-from-next-years-report.py`.

**How it showed.** Last year's form had no `x-carry`, and this year's had other keys for the columns. `doc start` gave no findings, and no word.

**Cause.** It named only what the old form would have carried.

**Fix.** It names what either form would carry, and open findings. A form with no marks counts as carrying everything. See [the decision](../carrying-by-meaning.md).

**Test.** `CarryOverTest.noFindingIsDroppedOrReopenedInSilence`. Five of its six cases failed without the fix.

**Cost.** The first start from a form with no marks names every value that the new form has no field for.
