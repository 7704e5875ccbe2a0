# screen-12: An issued report's wide table loses a column on paper

**Found by** the tester of the app.

**How it showed.** Of 12 columns, the last two were missing from every row on A4, and the page looked complete.

**Cause.** Headings could not break inside a word, so they made the table wider than the sheet.

**Fix.** Where they might, they now break anywhere on paper, and more than eight columns come in parts with numbered rows. Such a
file is of version 2. All others keep their bytes, and earlier files verify.

**Test.** `PrintTest.anIssuedTableFitsAcrossThePaper`, with up to 60 columns.

**Cost.** 0.4.0 cannot verify such a file. One that 0.4.0 issued must be issued again to print whole.
