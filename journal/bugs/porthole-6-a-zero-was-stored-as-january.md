# porthole-6: a 0 in a date was stored as January

**Found** from a lead of the tester of the app's fixes. With 5 March stored, typing 0 and leaving the field stored 5 January. If a sign-off had come meanwhile, that amended the report. A 0 for the day gave the 1st.

**Cause.** Chromium shows 00, and puts 01 in its place as the caret leaves that part. It reports this as a change, just before the field loses the focus.

**Fix.** A date that comes of no date after a 0, and has a 01, is the browser's making. It is refused like a partial one, unless no 01 is left in it.

**Wrong guess.** That only such a change comes while the caret is nowhere. So does the last digit of any month or day.

**Tests.** All five cases of `OwnFormsTest.aZeroIsNotTakenForTheFirstMonthOrDay` failed without the fix. `otherZerosMakeADate` guards the dates that must still be stored.

**Cost.** Someone who slips to 00 and then really types 01 has to leave the field and type the date again.

**Since** [the date became a text field](../date-field.md), none of this code is left, and neither is the bug.
