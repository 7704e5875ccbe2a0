# davit-3: a revocation went with the replicas that were declared lost

**Found** by the tester of the fix of [ledger-12](ledger-12-seeds-make-a-new-cluster.md). Two replicas ack a revocation while the third is away. One starts again from its seed, the other is declared lost, and the revoked tablet is served.

**Cause.** Only replicas that answered could count as having lost a list. With both declared lost it was worse: the third was sure of its list, and renewed its lease from itself alone.

**Fix.** A lost replica counts like an empty one, unless the node has had a current list since that loss. It notes that in a row. A node that learns of a double loss without such a list is sure no more,
and drops what others told it before. It then recovers from any partition that lost one replica at most, or else waits for the named administrator.

**Weighed.** Marking the survivor as restored was simpler. But two survivors that share a partition have every ack between them, and would have waited for no reason.

**Test.** `DoubleLossStoriesTest.twoEmptyOrLostReplicasDoNotRelyOnTheRevocationsOfAThirdThatWasAway` failed in all six cases. One went on failing for a fault of the simulation: its empty store counted as explained once it voted,
and a real one must also know who is revoked. My first correction took a rolled-back disk with no items for a new one too, which left seed 252 without progress.

**Cost.** `backup confirm --administrator` and a sync, after two nodes of three are declared lost together, or one starts from its seed beside a lost one.
