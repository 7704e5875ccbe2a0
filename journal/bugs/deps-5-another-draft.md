# deps-5: another draft's header turned rules off

**Found** by the tester of libraries, who also gave the cause. Under draft 7 a `dependentRequired` was skipped, and under 2019-09 a form could refer to itself.

**Cause.** The validator picks its dialect by `$schema`, and passes over keywords that it does not know.

**Fix.** `Keywords` allows one dialect and a list of keywords, and no longer takes values for schemas. A form that is published already is checked by 2020-12 and by its own draft. Only dropping its header would have turned its `dependencies` off.

**Cost.** A new form keeps private notes in `$comment`. A misspelt keyword in a published one still checks nothing.

**Test.** `FormRulesTest.aRuleThatCannotBeCheckedIsRefused`. Also `aFormThatWasPublishedEarlierKeepsAllItsRules`.
