# purge-4: a salvage showed an erased report's scan to every member

**Found** by the tester of erasure. A late scan followed a rotten bundle. The salvage attached it to a new document, `salvaged-ID`.

**Cause.** An erased document reads as empty, so its changes seemed to have lost their past and their name.

**Fix.** `BacklogSalvage` keeps the device's own change of an erased document as it is, so that it is held and a follow-up lists it. Another author's, which it cannot sign, is dropped with a note and never spelled out.

**Test.** `ErasedRemainsTest.aSalvageHoldsLateWorkAndShowsNoneOfIt`.
