# ledger-17: a device in many spaces was never up to date above 1.8 s

**Found** by the outside tester of the project's records, from reading. I reproduced it in the simulation, with 70 spaces and a round trip of 1.9 s.

**Cause.** Such a device first asks which spaces have changed, and then reads those. Both reads had to fit in one lease of 4 s.

**Fix.** If one read would have fitted, the next round asks about every space in full. If that is late too, the sync goes on as before.
`ManySpacesStoriesTest.aLinkWithTimeForOneReadInALeaseIsUpToDateThoughASpaceKeepsChanging` failed before.

**Cost.** One more round on such a link, of about 160 bytes a space. From 1,000 spaces on it is not tried, since it would hardly fit a lease. Those devices still end "current as of", and the guide now says so.
