# core-7: moves to a nearly full node never end

Status: fixed.

**Found by** the tester of the core under load. A dead node's partitions were sent to a full one. They stayed on two copies, and status said that nothing needed doing.

**Cause.** The plan is a function of the map, which knows nothing of room.

**Fix.** A move to a node that is full or stuck does not start, or is called off. If the leaver has to be emptied, the partition takes a step from a plan without that node. The real plan stays as it is, so the
balance returns once there is room. Status names the disk.

**Cost.** Such a partition may move twice.

**Test.** `ControllerTest.aDeadNodesPartitionsGoToNodesThatHaveRoom`.
