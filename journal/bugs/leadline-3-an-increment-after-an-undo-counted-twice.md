# leadline-3: An increment after a replayed undo counted twice

**Found by** the tester of the local API under load. A restored program sent its queue again, and the count was 201 for 101, with no conflict.

**Cause, fix and tests.** Those of [leadline-2](leadline-2-a-replayed-queue-added-its-row-twice.md). The undo named another change than its first try had, so it was made again, on top of the whole first run. What followed it was too deep to be a twin.

**A lead of the same tester.** An undo that was sent again while its space was freed was told that the edit "is not this device's, or is held or already undone". So was one whose edit a restore had lost.
An undo or a choice whose first try is not found now checks first that the device may write and cannot have lost that try, and so says to sync.
`BehindStoriesTest.anUndoThatIsSentAgainMeanwhileIsToldToSyncAndThenGetsItsChange` and `LateRetryTest.anUndoOfAnEditThatTheRestoreLostWaitsToo` failed before.
