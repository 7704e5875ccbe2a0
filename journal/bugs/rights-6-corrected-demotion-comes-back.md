# A demotion that was taken back came back

Status: fixed.

The tester of rights found this. An administrator demotes a tablet, and reverses that at sea. Another admin syncs ashore. The tablet ends up a reader, with its work held.

**Cause.** Since [any admin closes a demotion](k24-old-role-until-closed.md), the closing could be concurrent with the reversal, and ended it.

**Fix.** A closing names its demotion, and spares the grants that follow that. While there I also made a closing wait until revoked members are removed, so that a thief's demotion is not closed.

**Test.** `RemovalTest.closingADemotionSparesAGrantThatHadAlreadyReversedIt`. I saw it fail without the fix.
