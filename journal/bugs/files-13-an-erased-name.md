# files-13: one erased name stopped a whole import

**Found** by the tester of files, who also gave the cause. No row was imported, and nothing said which was at fault.

**Cause and fix.** The refusal had a type that both importers took for fatal. `WholeDocument` now throws that of a bad row, with the name.

**Test.** `ErasureApiTest.anAdminRequestsAndTheRecoveryKeyConfirms`.
