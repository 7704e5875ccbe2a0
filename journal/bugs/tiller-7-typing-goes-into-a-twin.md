# tiller-7: a new finding with the same id took the typing

Status: fixed.

The tester of the app's newest fixes found it. It is a gap in the fix of [galley-1](galley-1-typing-goes-into-another-finding.md).

**Cause.** The page asked where a row had gone only if it had no id of its own before the change.

**Fix.** It asks for every row with the focus.

**Test.** `SlipsTest.typingStaysInAFindingThatGainsATwinOrIsRemovedAndBroughtBack`. I saw it fail without the fix.
