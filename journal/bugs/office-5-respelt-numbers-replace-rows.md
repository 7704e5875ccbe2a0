# office-5: a put of `1.0` for `1` replaced every row

Status: fixed.

**Found by** the tester of office work. An unchanged report, saved by a tool that writes `1.0`, brought back a row that a
tablet had removed, and pushed its edit out of the value.

**Cause.** Rows were paired by their printed values, which keep a number's spelling. So the ids 1 and 1.0 differed, and
rows with different ids are never paired.

**Fix.** `Row` prints each number in one form, at any depth. Stored digits are untouched.

**Test.** Two more cases of `SavedRowsTest.aNoteStaysOnItsRow`.
