# tiller-1: a date such as 45296.0 broke the page

Status: fixed.

The tester of the app's newest fixes found it. It came with the fix of [galley-5](galley-5-the-form-hides-values.md). The page said "App not running", and showed no further edit.

**Cause.** A number that keeps its digits is an object that cannot be made a string, and I had handed it to a date field.

**Fix.** Only a string is tried as a date.

**Test.** `DeadEndsTest.valuesThatNoFieldCanShowAreShownAsTheyAre`. I saw it fail without the fix.
