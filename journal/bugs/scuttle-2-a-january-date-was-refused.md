# scuttle-2: a real date in January was refused after a 0

**Found** by the tester of the app's and the import's fixes, as a regression of porthole-6. With 15 January stored, a day left as 0 and then corrected to 7 was refused. So was a January date picked from the calendar after a 0.

**Cause.** The page noted that the browser had made up a 01, but not in which part, and then distrusted any 01.

**Fix.** It notes the part: the one that was not 01 before, or else each that is. A date that comes while the calendar is open is picked, unless Escape has brought back what was typed.

**Wrong guess.** That the calendar is open when it reports its change. Only the `input` event comes then.

**Not taken.** Forgetting the 0 on Space or a tap. The browser still makes up its 01 afterwards, which would then be stored.

**Tests.** Two cases of `OwnFormsTest.onlyThePartThatWasLeftAsZeroMustBeCorrected` failed without the fix, and four guard the refusals. The calendar was driven by keys in Chromium, and has no JUnit test.

**Cost.** On 1 January the page cannot tell which part had the 0, so it still refuses a date that keeps either 01.
