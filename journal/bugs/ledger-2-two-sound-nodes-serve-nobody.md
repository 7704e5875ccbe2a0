# ledger-2: two sound nodes of three served nobody

Status: fixed, with one command from the operator. [Without any](../fencing.md#the-price), it excludes the fix of K15.

**Found by** the tester of the project's own record, who also wrote the script. Node 2 was fenced, node 1 died, and node 2 came back. `cluster vouch` failed, and only `cluster lost` was left.

**Cause.** Only the voters lift a fence, and one of the two was dead.

**What would be unsafe.** The tester suggested that a vouch give the seat back. But node 1 would still take itself for in sync, and for a voter. If node 0 later came back on an old disk, the two would
register it and serve without what nodes 0 and 2 had acked.

**Fix.** Two rules.

1. `cluster vouch` lets the one voter pass the other's seat on, if that one's process does not run. The operator says so with `--stopped`. On the node's own machine its unlocked mark proves it.
2. So node 1 will be a new process. One of two voters now speaks for the other's past only once its process has met the other. An old disk of node 0 then cannot become sure, so nothing is registered or decided,
   until the third node has answered, and brought the newer charter.

**What failed.** At first two newly named voters also had to meet, which I took for a negligible window. `chaos --outage` rebooted one 0.2 s after the change, and it never returned.
A process that sat before those voters were named now counts as having met, and the status calls no voter ready that has not.

**Tests.** `VoterTest.whatOneOfTwoDecidedWhileTheOtherWasStoppedOutlivesItsDisk` is the unsafe story. `LostVotersTest` runs the command that the status advises, and brings node 1 back.

**Cost.** With the third node dead, one voter's reboot now needs a vouch if the other's process restarts during it.
