# files-11: plain numbers became text

**Found** by the tester of files, who also gave the cause. A query found one of six values, missing `1.5e-05`, `.5` and others.

**Cause and fix.** `Cells` knew only a spreadsheet's spelling. It now reads the others, and refuses `1'234.5` and `1.234.567`. Keys keep the old rule, so that documents which earlier imports named are still found.

**Test.** `MisreadSheetsTest.numbersAsProgramsWriteThemAreNoText`.
