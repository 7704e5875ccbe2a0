# A late second header in titles swapped two columns

**Found** by a tester, with the script `scribe-5-a-late-header-in-titles-still-swaps-columns.py`.

**How it showed.** The first header had keys, and one at line 62 had titles in another order. It became a row, and the crack went to the wrong side.

**Cause.** The fix of [davit-5](davit-5.md) looked only for the first header's own spelling.

**Fix.** `Columns.headings` lists each column's key, title, title with unit and pointer once, so that no cell needs a search of the form.

**Test.** `MisreadSheetsTest.aSecondHeaderIsFoundInAnySpelling` failed without the fix.

**Cost.** A row whose key is the key column's title refuses the file, as it did in the first 50 lines.
