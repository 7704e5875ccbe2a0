# chisel-8: The tap after an impossible date is lost

**Found by** the tester of imports, forms and the app.

**How it showed.** A rating that was tapped after 04 31 was not stored.

**Cause.** The remark moved the form between press and release.

**Fix.** It waits for the tap's end. See also [chisel-4](chisel-4-a-refused-date-settles-a-conflict.md).

**Test.** `OwnFormsTest.nothingOnTheWayToAnImpossibleDateIsStoredAndTheNextTapActs`.
