# A sync crashed if the device's map went back while it ran

Status: fixed.

**Found by** the simulation, at seed 100000010, after the fixes of the [revocation list](keys-1-saved-revocation-comes-back-late.md). Nobody has seen it on real devices.

**How it showed.** The tablet was given an older map in the middle of a round, and its question about late work threw `IndexOutOfBoundsException`.

**Cause.** The question took its replicas from the round's map and their keys from the device's, which had fewer nodes.

**Fix.** Both come from the round's.

**Test.** That seed of `SimulationTest.promisesHoldWhilePartitionsMove`. I saw it fail without the fix. Other changes can shift what a seed does.
