# chart-9: a tablet could not find its way back after a move back

- **Found by** a tester, with `chart-9-a-tablet-cannot-be-pointed-back-after-a-move-back.py`.
- **How it showed.** The firm moved to B and back to A, and shut B down. A tablet that had missed the second notice was told to run `org connect`, which refused A.
- **Cause.** The search for a cluster never asked at the addresses of one that had been left.
- **Fix.** It asks there too. A node already answers with its notices when it is asked for the map of a cluster that was left. `org connect` still refuses, and says that a sync will hear.
- **Test.** `RelocationStoriesTest.aTabletThatMissedAMoveBackFindsItWhenTheOtherHostHasGone`.
- **Cost.** While no node answers, a device also dials its former clusters, and shows them the present one's public key.
