# tiller-5: a half-typed date overwrote one that it had hidden

Status: fixed.

The tester of the app's newest fixes found it. It is a gap in the fix of [galley-6](galley-6-two-dates-blend.md).

**Cause.** The page took a shipmate's date without showing it, so the finished one counted as written after seeing it.

**Fix.** While a date is half typed the page takes no new version, as while a word is composed.

**Cost.** Shipmates' edits show only once the date is whole, or the field is left.

**Test.** `SlipsTest.aDateThatArrivesWhileTheYearIsHalfTypedIsNotOverwritten`. Its first form passed without the fix, since it began from a whole date; I saw this one fail. The tester's script waited for the shipmate's edit to show in the page.
It now waits as long, and demands only that the device has it; its verdict is unchanged.
