# A misplaced `x-internal` was accepted and ignored

**Found** by a tester, with the script `clerk-17-a-misplaced-internal-mark-is-accepted-and-ignored.py`.

**How it showed.** A column's mark stood in its table's `properties`, one level above the `items`. The form was published, and the column issued.

**Cause.** A pattern over the schema's path said what a field is, while the parser had its own idea.

**Fix.** `StrayKeys` walks the schema beside the parsed fields, and refuses a mark that is on none, with its place. On a form that is published already, signing and issuing are refused if the marked key is filled in.

**Test.** `CarryOverTest.aMarkOrKeyThatIsNoFieldsIsRefused` and `NothingInternalTest.aFormThatWasPublishedWithAStrayKeyOrMarkIssuesNoWrongCopy` failed without the fix.

**Cost.** One more walk over the schema at each signing and issuing of a form with internal marks.
