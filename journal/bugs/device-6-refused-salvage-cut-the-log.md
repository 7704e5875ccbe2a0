# device-6: a salvage that was refused had already cut the log

Status: fixed. It came with the fix of [TABLETS-9](tablets-9-rot-that-nothing-noticed.md).

Found by the tester of device fixes. Salvage cut a rotten log before it tried the passphrase, and remembered that only in memory. After a typing slip it said "Nothing was changed", and
the next salvage found nothing, so nobody was told of the lost edits.

**Fix.** The key is opened first. An empty file, `store.db-cut`, is made before the cut and goes only once a salvage has returned its report. We did not keep the cut-off bytes, as the tester
proposed: nothing can read them, and erasing would have to find them.

Test: `SalvageTest.aSalvageThatFailsLeavesTheLossOfTheLogsEndToBeReported`, which I saw fail without the fix.
