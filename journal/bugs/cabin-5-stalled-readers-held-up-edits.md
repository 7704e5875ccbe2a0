# cabin-5: callers that stopped reading held up every edit

Status: fixed. It came with the fix of api-6.

Found by the tester of the newest device fixes. Two callers stopped reading a large answer. A third read waited for their room while it held the only turn for documents, so a small edit took 28 s.

**Fix.** A read that finds no room drops its answer and its turn, waits for the room, and runs again. Keeping the answer while it waits would bring api-6 back.

A caller that never reads still keeps its share, and further large reads are then told `busy`.

Test: `EveryCallTest.aReadThatWaitsForRoomHoldsUpNoEdit`, which I saw fail first.
