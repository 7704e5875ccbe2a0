# sextant-3: A resent edit is made twice if the node with its first try was replaced

Status: fixed, by [one change for every try](../one-change-for-every-try.md), which overrules what follows.

**Found** by the tester of the last fixes to devices. A first try reached one replica alone, which died and was replaced. The restored tablet read the three present replicas and took the edit again. The dead node started and offered its copy. The row showed twice, with conflicts listed.

**Cause.** `EveryReplica` asks only the present replicas. This is what is left of [leadline-1](leadline-1-a-first-try-that-one-replica-alone-had.md).

**Weighed, not tried in code.** A device cannot tell a replaced node that will return from one that is gone. Waiting for it would refuse such writes for ever.
