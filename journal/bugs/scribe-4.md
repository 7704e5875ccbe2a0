# Two joined exports gave a junk row

**Found** by a tester, with the script `scribe-4-two-joined-exports-still-give-a-junk-row.py`.

**How it showed.** The second export's header became a row, whose key had quotation marks.

**Cause.** An export quotes every cell. Its byte order mark then stands before a quotation mark, and was trimmed only after parsing. The test of [davit-5](davit-5.md) had no quotes.

**Fix.** `Sheet` drops a byte order mark between a line break and a quotation mark before it parses.

**Test.** `MisreadSheetsTest.twoExportsMayBeJoined` now has a quoted header too, which failed without the fix.

**Cost.** Inside a quoted cell, a byte order mark in just that position is dropped too.
