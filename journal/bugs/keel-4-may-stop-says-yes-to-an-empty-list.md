# keel-4: `may-stop --node ,` said yes

Status: fixed. It came with the fix of [slipway-6](slipway-6-may-stop-refuses-a-list.md).

**Found by** the tester of that fix, as a lead. The command exited with 0, so a script that passed two unset variables was told to go on.

**Cause.** A lone comma is split into an empty list, and every partition can do without no node.

**Fix.** An empty list is a usage error in every command that takes a list of nodes (`MembershipCommands.Nodes`).

**Test.** `MembershipTest.twoReplicasOfAPartitionAreGivenUpOnlyIfTheLossIsAccepted`.
