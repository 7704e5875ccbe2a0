# operator-12: with two dead nodes, status advises a command that fails

Status: fixed.

**Found by** the tester of the operator's tools. The advised `lost --node 1` could not be decided; `cluster wait` said "settled" while every partition waited; and status said that the map could not change when it could.

**Cause and fix.** Three small tests each left out a fact. The advice now names every silent replica and, if no majority of voters answers, the silent voters too. `wait` also waits while any partition does. Lost voters
no longer count towards a majority.

**Tests.** `ControllerTest.theCommandForTwoDeadVotersOfThreeNamesBoth`, and `OrdersTest.aClusterWhosePartitionsAllWaitIsNotSettled`.

A later check took the fix out of a scratch copy: the first test failed with advice that names one node. The second failed with a `wait` that ignores waiting partitions, and again with lost voters counted.
