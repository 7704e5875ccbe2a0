# bilge-4: a finding that was written into another's place was called removed

Status: fixed.

The tester of the device's and the app's newest fixes found it. It came with the fix of [tiller-7](tiller-7-typing-goes-into-a-twin.md).

**Cause.** The list's item was still there, with another finding in it, so the page did not look for the row by its id.

**Fix.** It looks whenever the item has another id.

**Test.** `SlipsTest.typingFollowsAFindingThatIsWrittenIntoAnothersPlace`. I saw it fail without the fix. No tester has tried this fix.
