# ops-10: a node's number was given out again, and tablets refused the map

Status: fixed.

**Found by** the second tester of the operator's tools; its script showed it again for me. After a restore from before an `add`, the next new node got the same number and the same
serial, 1. A tablet that knew the first took it for a key that nobody had endorsed.

**Fix.** Nobody may be left who knows that the number was used, so it is still given out again. But a new node's serial now starts above the map's
[generation](operator-16-restored-cluster-splits-over-its-map.md), and so above any of the lost cluster. I did not take it from the clock at each `add`: two additions at once are told
apart from a change of key by their both having the lowest serial. `cluster add` also refuses a folder that the forgotten node left behind, whose keys it would have used again.

**Test.** `GenerationTest.aNumberThatIsGivenOutAgainCountsForMoreThanInTheLostClusterAndOnlyOnce`. I saw it fail with the fix taken out.
