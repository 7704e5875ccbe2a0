# cabin-4: after an upgrade, the mirrors used up the room for edits

Status: fixed. It came with the fix of [TABLETS-9](tablets-9-rot-that-nothing-noticed.md).

Found by the tester of the newest device fixes. Older rows got their mirrors for as long as the disk "had room", which is the very test that edits must pass. A tablet with 34 MB free could edit before its upgrade, and not after.

**Fix.** They are made only while the disk has the store's size and 64 MB free.

Cost: on a disk that never has that much, older rows stay without a second copy.

Test: `FullDiskTest.anUpgradeLeavesTheRoomForEdits` opens a store without mirrors on a real file system, 400 KB above the reserve, and edits. A second reader added it, and saw it fail with
"the disk is full" when the mirrors were made regardless. `MirroredEngineTest.olderRowsGetNoMirrorsWhileThereIsNoRoomToSpare` checks the engine's side.
