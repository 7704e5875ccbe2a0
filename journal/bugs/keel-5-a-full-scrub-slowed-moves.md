# keel-5: a full pass of the cold scrub slowed moves

**Found** by the tester of handovers and the cold scrub, who also gave the cause. While a bucket was filled again, photos moved at 0.8 MiB/s, where the setting is 16.

**Cause.** The fix of [vault-2](vault-2.md) had each moved pack wait for 3 s of scrubbing, in whole attachments and at the scrub's pace.

**Fix.** `ColdKeeper` runs the scrub beside the mover, and neither waits for the other. A deletion still waits for the steps of both, and the scrub starts none meanwhile.
Giving the scrub a turn only when its pacer is ready was not chosen: a turn is a whole attachment, and all of a node's replicas share that pacer.

**Test.** `ColdStoriesTest.aSlowScrubDoesNotHoldUpMoves` failed before. `aScrubThatIsUnderWayPutsNoErasedPackBack` passes before and after.

**Cost.** A node now uses both paces at once.
