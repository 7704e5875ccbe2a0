# bilge-2: an undo did not show while the date was half typed

Status: fixed.

The tester of the device's and the app's newest fixes found it. It came with the fix of [tiller-5](tiller-5-a-half-typed-date-overwrites.md), by which the page takes no new version then. The undo was made all the same.

**Fix.** An undo's result is always taken.

**Test.** `SlipsTest.anUndoShowsThoughTheDateIsHalfTyped`. I saw it fail without the fix. No tester has tried this fix.
