# chandler-2: a cell was taken for a second header

Status: fixed.

**Found** by the tester of the operator's and the office's tools. 0.4.0 imported both sheets.

**A note with the key's heading on a line of its own** made the product refuse its own export. The search for a second header tried every line, also those inside a quoted cell.
It now tries only lines on which a row begins. `MisreadSheetsTest.aLineOfAQuotedCellIsNoHeaderAndHidesNone` failed without the fix. It costs nothing.

**A cell that equals the key's heading, below no full row,** was refused too. I weighed letting any row as full as that one prove the first header.
But a title of four cells, a subtitle of three and a header of three have the same shape, and would then be misread, as in [chisel-10](chisel-10-a-wide-title-is-taken-for-the-header.md).
What does tell them apart is a number in the key column, with the same pattern of numbers, text and gaps as the row above. Such a line is now a row. With keys that are words, the sheet is still refused.
