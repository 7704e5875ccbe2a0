# salvor-2: a new member is up to date without its space

Status: fixed.

**Found** by a tester, with `salvor-2-a-new-member-is-up-to-date-without-its-space.py`. An accepted loss takes a tablet's notice, but not its grant. The tablet is "up to date", and never hears of the space.

**Cause.** A replica makes lost notices again from all nodes' grants only as it starts in a new generation. An accepted loss left the generation as it was.

**Fix and cost.** [An accepted loss begins a generation](../accepted-losses.md).

**Test.** `AcceptedLossStoriesTest.aNoticeThatOnlyTheyHadIsMadeAgainFromItsGrant`.
