# plimsoll-3 and stores-4: a late or read-only disk at the start

Both came from the fix of fathom-1, and were never released. Neither lost anything.

| Bug | Found by | How it showed | Cause | Fix |
| --- | --- | --- | --- | --- |
| plimsoll-3 | The tester of the fixes for stores | Confirmed nodes that started before their linked disks were mounted waited for a second confirmation. | A label that was out of reach was taken for another store's. | Such a store is judged when it can be opened, as since plimsoll-1. |
| stores-4 | A reader of `RestoreMark` | A node whose store needed a new name exited if its disk was read-only. | The label was written outside the loop that reopens the store. | The store stays closed until it can be written, and the node then starts all over. |

**Tests.** `SupervisorTest.aLinkedDiskThatIsMountedLateKeepsItsName` failed before. stores-4 was shown with a library that refuses to open files for writing, and has no unit test.
