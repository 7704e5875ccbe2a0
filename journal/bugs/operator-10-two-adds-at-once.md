# operator-10: two `cluster add` at once spoil the new node

Status: fixed.

**Found by** the tester of the operator's tools. Both chose one number and wrote one folder, so the winner's node had the loser's port or keys.

**Fix.** An addition locks the cluster's folder from before it reads the map until the order is decided. The second is refused before it writes anything.

**Test.** `OrdersTest.ofTwoAdditionsAtOnceOneIsRefusedBeforeItWritesAnything`.

A later check took the fix out of a scratch copy: with no lock, the test failed.
