# files-14: a table that was left out counted as filled in

**Found** by the tester of files, who also gave the cause. A report with no repairs had to name a yard.

**Cause and fix.** A report is checked with every table in it. `Required` counts an empty one as left out for each keyword that asks what is there, `dependentSchemas` and the counts of fields included.

**Test.** `FormRulesTest.aTableThatIsLeftOutSetsOffNoRule`.
