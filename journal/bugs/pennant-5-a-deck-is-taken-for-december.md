# pennant-5 and pennant-3: the rule for respelled dates was too wide, and too narrow

**Found** by the tester of the API's fixes, with the causes, in the fix of [chisel-7](chisel-7-respelled-dates-double-rows.md).

**pennant-5.** `Deck 3` was refused beside `3.12`, since any word that began like a month was one. And `3 April 2027` could not correct `2027-03-04`. Only months' real names count now, and a named month must be the stored one.

**pennant-3, in part.** `3/4/2027` replaced `03/04/2027`, and is now refused. **Left:** a year that a spreadsheet adds to `3-4`, months in other languages, and dropped seconds after a date with its year first.

**Test.** `MisreadSheetsTest.aRespelledDateIsRefusedAndACorrectedOneIsNot`.
