# ops-6: `cluster up` on the operator's machine shuts down the real nodes

Status: fixed.

**Found by** the second tester of the operator's tools. With the nodes' folders still on the operator's machine, `cluster up` started a twin of each. The twins claimed higher
incarnations, and all the real nodes exited as superseded, and stayed down.

**Cause.** "No pid file here" stood in for "it does not run".

**Fix.** `cluster up` and `start` refuse, before they start anything, if a node with that certificate answers at the address, or if the address is not this machine's and the node has
never run from this folder. The first test alone would miss a real node that is down or out of reach just then. A plain connection would not do for it, since a proxy accepts while its node is down.

**Test.** `LocalClusterTest.aCopyOfTheFolderStartsNoTwinOfANodeThatRuns`. No test has an address off this machine.
