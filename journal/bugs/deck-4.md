# A mistyped date was dropped with no word

**Found** by a tester, who used the app in a browser.

**How it showed.** After `25.03.2027`, a tap on another report kept the old date, and the row said Saved.

**Cause.** The remark waits for the end of the tap, so that it moves nothing under the finger. By then the page had let go of the report's editor.

**Fix.** An editor that gets a remark is taken back. Leaving the page with a date that is not stored now asks first.

**Test.** `NothingVanishesPageTest.aMistypedDateIsNamedAlsoWhenTheNextTapOpensAnotherReport` failed without the fix.

**Cost.** None.
