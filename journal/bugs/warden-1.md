# One roster made two ships, and then removed the crew

**Found** by a tester, with the script `warden-1-one-roster-makes-two-ships-and-then-removes-the-crew.py`.

**How it showed.** Two administrators applied one roster apart. Each called its own space `cygnus`, and each later run of the roster removed the crew from the other's, and held its work.

**Cause.** A name went to the first space that reached a device, and a roster looked its names up there.

**Fix.** A roster's name means every space of that name (`RosterSpaces`). An administrator who has read them all has the others yield the name to the one with the most work (`Namesakes`). See [rival rosters](../rival-rosters.md).

**Test.** `RivalSpacesTest.theTwinWithTheWorkHasTheNameEverywhereAndTheCrewStaysInBoth` and `RivalRostersPropertyTest` failed without the fix.

**Cost.** One note in the space that yields. The two spaces stay two, and `status` goes on saying so. A tablet on 0.6.0 keeps the name where it was. An administrator on 0.6.0 still removes the crew from the twin, and its plan shows that.

**A first try failed the script.** It waited until no namesake was "behind", and a space is that until the end of the sync that brings it. So the name moved one sync late, after the tablet had written under it.
