# core-3: a move beside a nearly full node stops uploads

Status: fixed.

**Found by** the tester of the core under load. With one replica nearly full, syncs went on with the other two, until one of those became a leaver. Nothing was then acked for the length of the copy.

**Cause.** In a joint epoch an ack needs both stayers until the newcomer votes. The controller asked only whether they vote; see [operator-4](operator-4-may-stop-counts-a-node-that-cannot-ack.md).

**Fix.** No such move starts, and one that runs is called off, while the partition can ack without it. Moves *off* the full node go on. If the partition cannot ack anyway, as with a dead leaver, the move is its way out and is allowed.

**Cost.** `add`, `drain` and `replace` do not finish until that disk has room. Status names it. Copying before the joint epoch would avoid the wait, and is what K46 needs; it was not built here.

**Test.** `ControllerTest.noMoveNeedsAFullNodeToAckWhileTheOtherTwoReplicasCan`.
