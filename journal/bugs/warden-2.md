# Two moves put a person on both ships

**Found** by a tester, with the script `warden-2-two-moves-put-a-person-on-both-ships-unsaid.py`.

**How it showed.** Two administrators moved one person to different teams. She had both, and nobody was told.

**Cause.** Facts merge one by one, so two moves merged into their union. The notices compared the grants with that union.

**Fix.** `RivalRosters` works out each person's roles as of each rival note. If the union is more than each, the roster gives what all gave, every administrator is told, and the person's invitations wait. Any roster that is applied next ends it. See [rival rosters](../rival-rosters.md).

**Test.** `RivalRostersPropertyTest` failed on all eight seeds without the fixes, and `RivalSpacesTest.twoMovesOfOnePersonGiveNeitherShipUntilARosterDecides` without this one.

**Cost.** No change of format. The grants that both made stay until a roster is applied, as ACC16 says. Former roles stay in memory.
