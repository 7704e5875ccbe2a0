# Simulated replicas never voted

Status: a fault of the simulation, fixed.

Seeds 900021 and 2100000006 ended with two replicas that waited for the operator. I first supposed that the rule for two blank replicas had become too strict.

**Cause.** One of the two had been refuted, and had caught up long before. The simulated host ended a refutation only when it was next asked about it, and nothing asked before the power went.

**Fix.** It ends it as the node catches up. A second reader measured that a real node does so 0.3 to 1.2 s later, and at most 5 s. Killed in that gap beside a dead peer, it resumed and saved, twice.
