# files-3: a required table or section was never required

**Found** by the tester of files and forms. Reports without one were signed off.

**Cause.** The check adds an empty table or section for each absent one, so that its own rules apply. `required` then always found it.

**Fix.** `required` and `dependentRequired` take an empty list or section for absent, wherever they stand. Validating a second copy without the empty ones was rejected: a condition on an absent section's fields is true in JSON Schema, and would have demanded what it did not before.

**Test.** `FormsTest.anEmptyTableOrSectionCountsAsLeftOut` failed before.

**Cost.** A report that was signed without such a table stays signed, and now lists the problem.
