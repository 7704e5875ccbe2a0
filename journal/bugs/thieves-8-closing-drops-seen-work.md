# Another admin's closing dropped work that the demoter had seen

Status: fixed.

The tester of the new rules for thieves found this. The demotion reached port before that work did.

**Cause.** A closing kept only what its own author had.

**Fix.** It also keeps what [the demotion names](k24-old-role-until-closed.md).

**Test.** `LateWorkStoriesTest.aClosingKeepsWhatTheDemoterHadSeen…`. I saw it fail without the fix.
