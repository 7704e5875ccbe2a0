# deps-3: a wrong date was signed

**Found** by the tester of libraries, who also gave the cause. `2027-01-31+01:00` passed as a date, and seven digits with a line end as seven digits.

**Cause and fix.** The validator's dates and patterns are Java's. `TextRules` checks dates itself, and `TextPattern` gives the end, the dot and spaces their meanings in ECMAScript.

**Test.** `FormRulesTest.aDateHasNoSignOrOffset`. Also `patternsAreThoseOfEcmaScript`.
