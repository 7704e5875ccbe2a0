# galley-6: two dates blended into a third

Status: fixed.

The tester of clients and connectors found it, and the cause is theirs. A shipmate's 06/21 arrived between the month and the day of 03/14, and the report had 06/14, with no conflict.

**Cause.** The date field lacked the guard of one-line fields; see also [galley-3](galley-3-a-key-settles-away-the-notes.md).

**Fix.** It uses that guard.

**Test.** `SlipsTest.aDateThatArrivesBetweenTwoKeysIsNotBlendedWithThem`. I saw both cases fail without the fix.
