# ops-7: `may-stop` counts a node that its peers cannot reach

Status: fixed.

**Found by** the second tester of the operator's tools. A node was cut off from its peers but not from the operator. `may-stop` let another go, and nothing could be saved.

**Cause.** That of [operator-4](operator-4-may-stop-counts-a-node-that-cannot-ack.md).

**Fix.** Each node reports the peers that it has failed to reach for 5 s, and `Census.acking` keeps only nodes that reach each other. A cut counts when both ends report it. One end's word
would be true for a moment after every restart, and would stop a rolling upgrade for nothing; and a node that can dial the other is a working gateway.

**Test.** `LocalClusterTest.aNodeThatItsPeersCannotReachIsNotCountedOnToAck`.
