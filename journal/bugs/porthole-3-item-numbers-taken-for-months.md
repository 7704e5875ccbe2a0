# porthole-3: item numbers were refused as months that cannot exist

**Found** by the tester of the fix for pennant-3, which caused it. An import refused the key `15.1.20` beside `15.20`.

**Cause.** Any number beside a 1 and a year counted as a month that had gained its first day.

**Fix.** It must be 1 to 12, or a month's name.

**Test.** `MisreadSheetsTest.aNumberThatIsNoMonthGainsNoFirstDay` failed without the fix.
