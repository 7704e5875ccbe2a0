# operator-8: `cluster replace` says "Replaced" when no new node has come

Status: fixed.

**Found by** the tester of the operator's tools. With a mistyped host, or one left over from the last replacement, the sound old node was retired and the cluster was one smaller.

**Cause.** The command waited only for the old node to be empty. And to be safe to repeat, it took any node at that address for its own.

**Fix.** The [departure](operator-5-interrupted-remove-is-never-finished.md) names its successor, and takes effect only while that is active and answers. The command fails if the cluster gives the new node up. A node at
the address counts as its own only if the charter names it as this node's successor. `drain --undo` had the same mistake, and now fails too if the node does not answer.

The old node is drained meanwhile, and stays in the map.

**Tests.** `ControllerTest.aReplacedNodeStaysUntilItsSuccessorHasCome`, and `OrdersTest.anAdditionWhoseCommandEndedIsCompletedAndReplacesNoOtherNode`.

A later check took the fix out of a scratch copy: the first test failed with a departure that ignores its successor, and the second with a command that takes any node at the address.
