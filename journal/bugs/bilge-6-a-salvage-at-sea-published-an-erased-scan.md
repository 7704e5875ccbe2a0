# bilge-6: a salvage at sea published an erased scan

**Found** by the tester of devices' storage. A tablet was salvaged before it heard of an erasure, and its next sync gave every member the scan as `salvaged-ID`.

**Cause.** The fix of purge-4 asked whether the document was erased only during the salvage.

**Fix.** A file whose document's name is lost waits for a complete sync, as in [bilge-7](bilge-7-a-salvage-took-back-a-removal.md), and an erasure deletes it.
An erasure that comes later still must name `salvaged-ID` too. If the admin did not have that document yet, `erasure plan` lists it; it shows until the follow-up is confirmed.

**Not chosen.** Hiding `salvaged-ID` with its original would also hide what users of 0.4.0 have written in it since.

**Cost.** A plan of all that is pending looks up one name for each erased document.

**Tests.** `RandomSalvageTest` and `ErasedRemainsTest.aStandInGoesWithItsOriginal`.
