# slipway-6: `may-stop` refused a list of nodes

Status: fixed.

**Found by** the tester of the operator's tools, as a lead. The manual says that `--node` takes a list except in `replace`. `may-stop --node 0,1` was a usage error, so nobody could ask about a zone.

**Cause.** The command had the option of the commands for one local node.

**Fix.** It takes a list, and `Operator.mayStop` asks whether each partition has a quorum without all of them together. Asking for each alone would let two replicas of one partition go.

**Test.** `MembershipTest` asks about two of three sound nodes, each of which could be spared alone.
