# porthole-2: more respelled times replaced stored text

**Found** by the tester of the app's fixes. An import stored `01:05` over `1:5`, `125:30:00` over `125:30`, and `14:30:16` or `30:15.7` over `14:30:15.678`. As keys they added a row.

**Cause.** A time needed two digits of minutes and at most two of hours. Seconds could be cut, but not rounded or parted from their hour.

**Fix.** Stored text is read as loosely as a spreadsheet reads it, and is also compared as rounded to the cell's decimals. The cell must be padded as a spreadsheet writes it, so `3:1` still corrects `3:01`.

**Tests.** Nine new cases of `MisreadSheetsTest.aRespelledDateIsRefusedAndACorrectedOneIsNot`, and two new kinds of the seeded test beside it, failed without the fix. The cells were typed; no spreadsheet was run.

**Cost.** An import cannot round a stored time, or pad a ratio.

**Later.** A time that rounded up to midnight was missed, since its day changes too. A trial patch that we were given knew only days written as `2027-03-31`. The day after is now worked out for each order of the parts, and `aRandomDayDoesNotEndInTheNextOnesMidnight` checks six spellings.
