# ledger-17: a device in many spaces was never up to date above 1.8 s

**Found** by the outside tester of the project's records, from reading. I reproduced it in the simulation, with 70 spaces and a round trip of 1.9 s.

**Cause.** Such a device first asks which spaces have changed, and then reads those. Both reads had to fit in one lease of 4 s.

**Fix.** If one read would have fitted, the next round asks in full about the spaces that had news, beside the brief ask. If others have news then, it asks about all, or from 1,000 spaces on adds those, up to eight times.
The first fix always asked about all. That would hardly fit a lease with thousands, so it left those devices out.
`ManySpacesStoriesTest.aLinkWithTimeForOneReadInALeaseIsUpToDateThoughASpaceKeepsChanging` failed before.

**Cost.** One or more rounds on such a link. The test has 70 spaces, and demands that the quiet ones are never asked about in full; none has run with thousands.
A device in 1,000 spaces or more still ends "current as of" there if each of nine rounds finds news in yet another space.
`known-bugs/run ledger-17` shows that on real processes, with 1,000 spaces and a round trip of 2.2 s. With news in one space only, that device is up to date.
