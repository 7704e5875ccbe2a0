# deps-4: a trailing zero skipped a required field

**Found** by the tester of libraries, who also gave the cause. A rule for 1.5 did not apply to 1.50, and the report was signed.

**Cause and fix.** The validator compares fractions with their scale. It now gets copies of the report and the schema without trailing zeros. What is stored keeps its digits.

**Test.** `FormRulesTest.numbersAreComparedByValue`.
