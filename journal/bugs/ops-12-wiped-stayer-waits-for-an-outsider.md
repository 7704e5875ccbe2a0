# ops-12: a stayer that lost its disk during a move waited for a dead node that was no replica

Status: fixed.

**Found by** the simulation, once its operator had been narrowed. The tester of servers had pointed out that the simulated operator declared *any* awaited dead node lost, which would hide a needless wait. I let it do so only where two
replicas have lost their disks, and seeds 100000063 and 100000568 of 700 then failed with "moves never end".

**Cause.** An empty replica reads every other node's leftovers unless all its peers vote. During a move the newcomer is one of its peers, and votes only after it. So it always read them, and waited for any node that was down.

**Fix.** The newcomer does not count. Two old replicas that vote have all that was acked.

**Left.** Of the first 1,000 seeds with moves, 100000169, 100000689 and 100000928 end with "a replica never votes". In each, every server was restored, a node is dead, and the run chose a calm with no operator. I take that for the documented wait, and have not changed the check.

**Test.** `MoveStoriesTest.aStayerThatLosesItsDiskDuringAMoveWaitsForNoOutsider`. I saw it fail without the fix.
