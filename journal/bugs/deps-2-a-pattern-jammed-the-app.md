# deps-2: one pattern jammed the app

**Found** by the tester of libraries, who also gave the cause. Nine words and a point, against "up to 50 words", never ended, and held the turn that sign-offs need.

**Cause.** The validator matches with Java's engine, which backtracks without bound.

**Fix.** `pattern` and `patternProperties` use RE2/J, and a new form is refused if that cannot match one. RE2/J does not bound nested counts, so `TextPattern` does. Published forms never change, and refusing their look-aheads would leave reports unsignable. Those patterns keep Java's engine with 1,000 reads a character, and running out is a problem.

**Cost.** A library of about 110 KB, and no look-ahead or back references in new forms.

**Test.** `FormRulesTest.aPatternTakesBoundedStackAndTime`. `randomPatternsMatchAsInAnotherEngine` checks the translation.
