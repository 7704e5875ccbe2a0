# fence-4: a rebuilt node that served ignored `cluster vouch`

Status: fixed.

**Found by** the tester of the servers' core, in a random fault run. A node got a new disk and was being refilled when the power failed. It refused the vouch, and 16 partitions waited.

**Cause.** The node's marks of doubt went only when it had partitions and voted in all, arriving and leaving ones included. That can take a whole rebalance.

**Fix.** They go once its map is vouched for, it is sure of the revocations, and it votes wherever it is a replica. A vouch looks at that first, so it need not wait for the next check.

**Test.** `EmptyStoresTest.aRebuiltNodeTakesAVouchOnceItVotesWhereverItIsAReplica`. The fix costs nothing.
