# chisel-5: A stray digit takes back a saved date

**Found by** the tester of imports, forms and the app.

**How it showed.** 6 May was saved. One more digit wrote 5 January back.

**Cause.** The date to put back lasted until the field was left.

**Fix.** Nothing is put back; see [chisel-4](chisel-4-a-refused-date-settles-a-conflict.md).

**Test.** `OwnFormsTest.aStrayDigitDoesNotTakeBackADateThatWasStored`.
