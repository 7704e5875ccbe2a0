# quill-5: An impossible date stores another

**Found by** the tester of the fix for [screen-11](screen-11-an-impossible-date-shows-as-saved.md).

**How it showed.** 04/31/2027, typed slowly over 5 January, stored 3 April, while the page said that the date was unchanged.

**Cause.** Each real date on the way is stored after a pause, and nothing took it back.

**Fix.** The first wrote the old date again, which caused [chisel-4](chisel-4-a-refused-date-settles-a-conflict.md). Now no date on the way is stored.

**Test.** `OwnFormsTest.nothingOnTheWayToAnImpossibleDateIsStoredAndTheNextTapActs`.

**The rest.** A pause of four seconds still stored a date on the way. A pause now stores only a date whose eight digits were all typed. Any other waits, as *Not stored yet*, until the field is left.
The test above has that pause, and failed without the change. Four tests that typed part of a date and waited now press Enter or type all of it.

**A lead.** Any eight digits count, also if an arrow key went back between them. That became [wharf-2](wharf-2-any-eight-digits-were-a-date.md).
