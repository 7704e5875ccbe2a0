# purge-3: retention erased a report that had been corrected

**Found** by the tester of erasure, who also gave the cause. A tablet corrected a year from 2016 to 2026, and that was saved. The office then ran the guide's commands, and destroyed the report.

**Cause.** A list carried only names. The query judged old data, and `confirm` synced and destroyed whatever the names then meant. purge-2, purge-12 and roots-4 have the same cause.

**Fix.** A line ends with the heads of the version that was judged. `ErasureOrders.requireAsJudged` refuses, and names, each document that is at other heads, has an open conflict, or has edits that do not show. The command, the library and the local API share it. The guide syncs first.

**A first try** compared the line's JSON. That misses a new photo or sign-off, and two ships' reports with equal values, and it covered only `--yes`.

**Tests.** `ErasureListTest.whatChangedIsRefusedAndWhatIsPassedOverIsNamed` and `ErasureApiTest.aPlanRefusesWhatHasChangedOrIsDisputed`.

**Cost.** Lists that 0.4.0's queries printed are refused, and `'*'` needs `--with-space` too. Making a list and checking it each load every listed document. That was not timed.
