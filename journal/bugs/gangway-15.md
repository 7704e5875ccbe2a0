# A new version of a form was not the latest

Status: fixed.

**Found** by a tester, with `gangway-15-a-new-form-version-is-not-the-latest.py`.

**Cause.** In a space that was behind, the new version followed none of the earlier ones, and was ordered among the first.

**Fix.** Publishing goes through `Documents.requireWhole`. So does signing, which had the same gap.

**Test.** `HoldingStoriesTest.inAFreedSpaceNoFormIsRetiredOrPublishedAndNoNameTaken` and `aReportIsNotSignedInASpaceThatIsBehindButCanBeEdited`, which failed without the fix.

**Cost.** Both wait for a sync. A version that was published so earlier stays where it is; publishing it again makes it the latest.
