# files-20: dates with one meaning are refused

**Found** by the tester of users' files, with the cause: `Cells.DATES` lacked `3 September 2027`, `Sep 3, 2027`, `2027.09.03` and a time of midnight.

**Fix.** They are read. Any other time is still refused, since it would be lost.

**Test.** `MisreadSheetsTest.aDateWithOneMeaningIsReadButNoTimeIsDropped`.
