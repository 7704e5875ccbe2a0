# A newcomer listed no forms, or a retired one as present

Status: fixed.

**Found** by a tester, with `gangway-4-a-newcomer-starts-reports-on-a-retired-form.py`.

**Cause.** The forms' document waited for the history, since a revoked administrator had published one. `StoredForms` read the log alone, and never asked how much was here.

**Fix.** Listing forms is refused while they are still to come. Choosing one by name, publishing and retiring go through `Documents.requireWhole`.

**Test.** `HoldingStoriesTest.formsThatWaitForTheHistoryAreNotListedOrChosen`, which failed without the fix.

**Cost.** Such a newcomer has no forms until the history has come. A removal whose maker lacks the bundles still has no digest, which would spare it the wait.
