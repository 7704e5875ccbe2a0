# chisel-13: a `#` in `patternProperties` breaks every check

**Found** by the tester of imports and the app, with the cause. 0.4.0 checked such reports.

**Cause.** Our own `patternProperties` asks the library for each rule by an address that holds the pattern, and the library cuts an address at its second `#`.

**Fix.** In a form that 0.4.0 published, such a rule is left to the library, as it was then, with Java's patterns and no bound on their time. A new form is refused, with the spelling `\x23`. Percent-encoding the address failed: the library does not decode it.

**Test.** `FormRulesTest.aPatternOfKeysMayHaveAnyCharacter`, seen to fail.
