# chisel-14: a roster's column with no heading plans removals

**Found** by the tester of imports and the app, with the cause. `person,,space,role` planned to remove every device, and named no column.

**Cause.** The check of files-16 passed over empty headings.

**Fix.** A roster of people refuses a filled cell under no heading, as a spreadsheet's import does.

**Test.** `RosterTest.aFilledColumnNeedsAHeading`.
