# ops-11: status calls a frozen node on a real host `down`

Status: fixed.

**Found by** the second tester of the operator's tools. `cluster lost`, which cannot be undone, then took that node.

**Cause.** `silent` and `down` were told apart by a pid file, which only a local cluster has.

**Fix.** A node that did not answer at all, and whose port takes a connection and keeps it, is `silent`. A first form asked only about the port. A stranger's service at a dead node's address would then have
kept `cluster lost` from working for ever.

**Left.** A host that cannot be reached is still `down`. It must be, or a burnt one could not be declared lost.

**Cost.** Status takes half a second more while a node is silent.

**Test.** `OrdersTest.aNodeThatSomebodyElseRunsIsNeitherStoppedNorDown`.

A later check took the fix out of a scratch copy: with no look at the port, the test failed on the state.
