# purge-6: a removed admin withdrew requests for erasure

**Found** by the tester of erasure. Her tablet had not heard of the removal, and the plan became empty.

**Cause.** `ErasureIndex` asked whether a record stands only of requests.

**Fix.** It asks that of withdrawals too.

**Test.** `ErasedRemainsTest.aRemovedAdminWithdrawsNothing`.
