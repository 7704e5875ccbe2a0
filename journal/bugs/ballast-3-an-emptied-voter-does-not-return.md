# ballast-3: beside a fenced node, an emptied voter did not return

**Found** by the tester of the servers' fixes. Node 2 is dead, node 0 loses its store, and node 1's process restarts meanwhile. Nobody was served, and `cluster vouch` failed.

**Cause.** Since [ledger-2](ledger-2-two-sound-nodes-serve-nobody.md), node 1 cannot rule out that node 0 decided alone while it was stopped. A vouch settles that, but node 0 refused it for the sake of its store, which is no part of the voter.

**Fix.** One of two voters takes the vouch if it still has a pledge from when it was sure. It must hear from the other all the same, and its replicas trust nothing. The status names the command.

**Weighed.** Letting the vouch count on node 1 would cover a wholly lost folder too. But an operator with a second, older copy of the cluster's folder could then vouch truthfully, and bring back ledger-2's false "up to date".

**Tests.** `LostVotersTest.anEmptiedVoterReturnsByAVouchThoughTheOtherRestartedMeanwhile`, and `VoterTest.aVouchBringsOneOfTwoBack…`.

**Cost.** If `consensus/` is lost as well, only node 2 can know what was decided. It must return, or be declared lost.
