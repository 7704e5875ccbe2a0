# quill-5: An impossible date stores another

**Found by** the tester of the fix for [screen-11](screen-11-an-impossible-date-shows-as-saved.md).

**How it showed.** 04/31/2027, typed slowly over 5 January, stored 3 April, while the page said that the date was unchanged.

**Cause.** Each real date on the way is stored after a pause, and nothing took it back.

**Fix.** When the field holds no date, after a pause or as it is left, the date from before the typing is written again.

**Test.** `OwnFormsTest.anImpossibleDateTakesBackThoseThatWereStoredOnTheWay`.

**Cost.** The history has the dates on the way.
