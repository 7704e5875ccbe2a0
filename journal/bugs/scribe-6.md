# The page overwrote a carried date and inspector

**Found** by a tester, with the script `scribe-6-the-page-overwrites-carried-values.py`.

**How it showed.** *New from this report* gave today and the device's name where the form marked `date` and `inspector` with `x-carry`, and said nothing.

**Cause.** The fix of [clerk-15](clerk-15.md) put what a caller gives on top of what is carried. It took the form's defaults out of what the page sends, but not these two.

**Fix.** The page leaves them out where the field carries and the earlier report has a value.

**Test.** `ReviewPageTest.aDateThatCarriesIsKeptAndAnInspectorWhoDoesNotIsFilledIn` failed without the fix.

**Cost.** None.
