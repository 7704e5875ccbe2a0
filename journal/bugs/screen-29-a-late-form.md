# screen-29: a late form hid a required field

**Found** by the tester of the app, who also gave the cause. A report was opened before its form came, and its conditional field never showed.

**Cause and fix.** A check that failed counted as made. The page now asks again each second, for as long as that report is open and the check fails.

**Test.** `OwnFormsTest.aCheckThatFailedIsMadeAgainWithNoEdit`.
