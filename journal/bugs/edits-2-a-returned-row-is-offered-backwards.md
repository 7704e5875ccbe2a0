# edits-2: typing in a row that an undo brought back was offered in the wrong place

Status: fixed.

The tester of edits found it. Ada removes `Plate is  mm thick`, undoes that, and types `12.5` in the gap, while Bo removes the row. The conflict offered `12.5Plate is  mm thick`.

[edits-1](edits-1-an-undo-garbles-an-offered-row.md) has the cause, the fix and the test.
