# servers-7: a leaver erased what it had only failed to read

Status: fixed.

**Found by** the tester of servers; the figures and the cause are from that report. A node whose reads fail for a minute is drained, which is the natural thing to do. The replicas got marks of damage, said that they had taken all, and the leaver erased the only sound copy.

**Cause.** "Has taken all that it holds" meant "has asked for it once".

**Fix.** A replica's answer now says whether it still lacks anything. A leaver that has marked something of its own as damaged erases only once some replica lacks nothing, and otherwise offers again, which has them ask again. What it had itself
only heard of does not count, or one lost photo would hold up every later move of its partition.

**Cost.** If the last copy has really rotted, `drain` and `remove` wait. The node's log and `cluster status` say why, and that stopping the node ends it; its disk stays as it is.

**Test.** `MoveStoriesTest.aLeaverKeepsWhatItFailsToReadAndNobodyElseHas`. I saw it fail without the fix.
