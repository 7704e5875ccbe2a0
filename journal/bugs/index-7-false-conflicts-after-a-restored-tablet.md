# index-7: false conflicts after a restored tablet was removed

**Found** by the tester of queries. A colleague corrected a long-saved figure, and a conflict offered the old one.

**Cause.** The restored tablet had sealed the change again, in a bundle that was then held. `Replay.merge` listed it as held though it was in effect, so later edits said that they had not seen it.

**Tried, and taken back.** We left such a copy out of the list. Devices that got a hostile member's bundles in different orders then showed different heads and values, as `HostileMemberTest` found. That is worse than a false conflict, so this is open.

**Test.** `OwnPastTest.aHeldCopyOfAnEditInEffectDoesNotMakeItUnseen`, which is expected to fail.
