# A defect that the form required was not in the copy

**Found** by a tester, with the script `clerk-19-a-defect-that-the-form-requires-is-left-out-of-the-copy.py`.

**How it showed.** A form declared `defect` in a `then`. The report had to have it, and the copy verified without it.

**Cause.** The validator reads all of JSON Schema, and the layout only plain `properties`. The check of `required` took a key from anywhere in the form.

**Fix.** `StrayKeys` refuses a key that a rule names at a place that has no such field. For a published form, the report is checked again without its other keys, and the copy is refused if that gives a new problem. That needs no second reading of the schema, and also covers rules under `patternProperties`, which the walk passes over.

**Test.** `CarryOverTest.aMarkOrKeyThatIsNoFieldsIsRefused` and `NothingInternalTest.aFormThatWasPublishedWithAStrayKeyOrMarkIssuesNoWrongCopy` failed without the fix.

**Cost.** Such a form must be corrected before it is published again. Issuing a report that has other keys checks it twice.
