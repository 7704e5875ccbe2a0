# K49: a dead stayer stopped a moving partition

Status: partly fixed. While a majority of the voters is down too, there is no fix, and the limits say so.

The project's own record had it, and the tester of open bugs wrote the script. A node is replaced in a cluster of three; one stayer and the newcomer die. Two of the three old replicas run, and no sync ends. It showed that again for me.

**Cause.** In a joint epoch a quorum needs both stayers, or one with the leaver and the newcomer. So the move must be called off, by the voters. But their first step had been to give the leaver's seat to the newcomer, so the
two dead nodes were two voters of three.

**Fix.** A voter that drains keeps its seat while it answers and is still a replica of anything. In a cluster of three, any two old replicas are then a majority of the voters, and call the move off after 3 s.

**A second fix.** The script's case was a dead stayer, and a restart of the other stayer's process, which left too few voters ready. That voter now [resumes](ledger-27-no-fence-after-a-voters-restart.md), also from the middle of a sitting, and the move is called off.

**A third fix.** In a cluster of four, a stayer and the newcomer could be two voters of three. The newcomer now first gives its seat to the old replica that has none, so the voters are the move's old replicas.
The script passed three times of three. `ControllerTest.inAClusterOfFourAnyTwoOldReplicasCanCallAMoveOff` failed without it, and a seeded test beside it checks that the seats come to rest.

When I killed one node just as the seats changed, the map could change no more. That was [an older bug](seat-1-a-death-as-the-voters-change.md), which this fix would have made likelier, so I fixed it too.
The cost is that a cluster of four moves one triple's partitions at a time: three batches to empty a node, where two did, and a change of voters of 1 to 3 s before each.
A larger cluster cannot do the same without moving one triple at a time too.

**What is left.** The leaver and one stayer cannot ack by themselves. They cannot tell the other two being dead from the move having finished without them, with the newcomer and the other stayer acking in the next epoch. Only the voters can say which. Copying
before the joint epoch would shorten it to the 4 s of the leases, but some moment must remain in which old quorums have ended and the map has not yet said so.

**Test.** `ControllerTest.aVoterThatLeavesKeepsItsSeatWhileItIsAReplica`. I saw it fail without the fix.

`known-bugs/run K49` shows what is left, on six nodes. Four of five voters, a stayer among them, die in a move, and an edit is not saved in 40 s. With the same nodes dead and no move, it is.
