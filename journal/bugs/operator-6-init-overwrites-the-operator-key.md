# operator-6: `cluster init` overwrites the operator's key

Status: fixed.

**Found by** the tester of the operator's tools. With `cluster.json` moved away, status advised `cluster up`, which made a new key over the only one that can change the running cluster.

**Cause.** The guard looked for the one file that can be copied back, and not for those that cannot.

**Fix.** No cluster is made over an `operator.key`, a node's keys or a store, and the advice is now to copy `cluster.json` back.

**Cost.** After an interrupted `init`, the folder must be deleted by hand.

**Test.** `BackupsTest.aNewClusterReplacesNoKeyOfOneWhoseMapIsMissing`.
