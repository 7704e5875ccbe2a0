# operator-7: `cluster stop` says "stopped" while the node runs

Status: fixed.

**Found by** the tester of the operator's tools, with a node run by `blindrelay server`, and with nodes that an interrupted `cluster up` had left starting.

**Cause.** "No process of ours" stood in for "no process".

**Fix.** A stop succeeds only once the node's lock is free. A node that is still starting has no lock yet, so the starter also notes the pid at once, in a file of its own; the node's `pid` file still means that it listens.
A node that somebody else started is not signalled: a service manager would only start it again.

**Test.** `OrdersTest.aNodeThatSomebodyElseRunsIsNeitherStoppedNorDown`. The interrupted start was checked with the tester's script alone.

A later check took the fix out of a scratch copy: with a stop that does not wait for the lock, the test failed.
