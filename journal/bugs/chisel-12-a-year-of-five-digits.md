# chisel-12: A year of five digits is stored and signed

**Found by** the tester of imports, forms and the app.

**How it showed.** 20277-01-06 was stored with no remark.

**Cause.** Only years under 1000 were refused.

**Fix.** A year has four digits. See also [chisel-4](chisel-4-a-refused-date-settles-a-conflict.md).

**Test.** `OwnFormsTest.nothingOnTheWayToAnImpossibleDateIsStoredAndTheNextTapActs`.
