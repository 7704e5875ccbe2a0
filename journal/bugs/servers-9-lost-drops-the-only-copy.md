# servers-9: after a restore, `cluster lost` gave up the only copies unasked

Status: fixed.

**Found by** the tester of servers; the steps and the cause are from that report. Empty replicas waited for their former nodes, which had the backups. Status gave the command that declares those lost, and it ran with no word of a risk.

**Cause.** `Endangered` looked only at partitions of which the node is a replica.

**Fix.** It also counts those whose replicas wait for the node. They say so only at their last step, so it counts as well any partition that has ever changed and in which no replica votes. Status names the flag.

**Test.** `ControllerTest.givingUpANodeThatRestoredReplicasWaitForIsARiskThoughItIsNoReplica`. I saw it fail without the fix.
