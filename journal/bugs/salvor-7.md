# A salvaged newcomer took an old report's name

Status: fixed.

**Found** by a tester, with the script salvor-7, after one flipped bit.

**Cause.** `Coverage.followAgain` always wrote "followed again", though the row of what the cluster had named was sound.

**Fix.** It chooses as following a space does, and the salvage names the loss. A space that is followed again takes no new name either (gangway-5).

**Test.** `HoldingStoriesTest.aSalvageOfTheRowThatSaysSoLeavesItJoining`, which failed without the fix.

**Cost.** None.
