# wharf-2: any eight digits passed for a whole date

**Found** by the tester of the fix for [quill-5](quill-5-an-impossible-date-stores-another.md), as a lead.

**How it showed.** `0506`, two left arrows, `0403` and a pause stored 3 April, with a year that nobody had typed.

**Cause.** The page counted digits, wherever they went.

**Fix.** Only digits in a row count. An arrow, Tab, an erasing key or a tap starts the count anew. Shift does not, since some keyboards need it for digits.

**Test.** `OwnFormsTest.eightDigitsAreNoWholeDateIfTheCaretWentBackBetweenThem` failed without the fix, by key and by tap.

**Cost.** A date that was corrected midway stays *Not stored yet* until Enter is pressed or the field is left.
