# chandler-2: a cell was taken for a second header

Status: fixed for quoted cells. The other case is refused on purpose.

**Found** by the tester of the operator's and the office's tools. 0.4.0 imported both sheets.

**A note with the key's heading on a line of its own** made the product refuse its own export. The search for a second header tried every line, also those inside a quoted cell.
It now tries only lines on which a row begins. `MisreadSheetsTest.aLineOfAQuotedCellIsNoHeaderAndHidesNone` failed without the fix. It costs nothing.

**A cell that equals the key's heading, below no full row,** is still refused, with the cause. I weighed letting any row as full as that one prove the first header.
But a title of four cells, a subtitle of three and a header of three have the same shape, and would then be misread, as in [chisel-10](chisel-10-a-wide-title-is-taken-for-the-header.md).
Renaming the column, or filling in one row above, gets the sheet in. The script is `known-bugs/run chandler-2`.
