# galley-5: the form hid imported values

Status: fixed.

The tester of clients and connectors found it, and the cause is theirs. A date in another form than `2027-01-05`, and a finding's unknown members, showed nowhere.

**Cause.** *Other fields* took every known key for shown.

**Fix.** It has a date that the browser's field refuses, and each finding shows its other members.

**Test.** `DeadEndsTest.valuesThatNoFieldCanShowAreShownAsTheyAre`. I saw it fail without the fix.
