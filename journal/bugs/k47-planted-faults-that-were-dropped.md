# Three planted faults had been dropped from the simulation

Status: fixed.

The tester of known bugs found them in the project's record. Each had been planted, survived 600 seeds or so, and was not kept. A first attempt showed that a unit test catches each:
`PullTest`, `IncarnationsTest` and `ClusterMapTest`. All three are now back in `simulation/planted`, and the random simulation catches them.

| Fault | First seed | Caught as |
| --- | --: | --- |
| An unsigned "my log has changed" moves a device's cursor to the end | 46 | A tablet cannot sync in the calm |
| A newcomer's first incarnation does not follow from the epoch | 100000002 | It joins with a number that was used |
| Any map of the right cluster is believed | 100000000 | A tablet trusts a key that the node never had |

**Why they had survived.** Neither fault of moves does harm by itself. One needs a process from a node's earlier time in the partition, with the very same number. The other needs a liar who goes on to sign with
the key that it brought in. Instead of staging those, `MapChecks` checks the two rules themselves, in every run with moves. So the seeds show that the rule is broken, and not that data is lost.

The cursor's patch is the tester of open bugs' own, rebuilt from the description, and needed no new check. It also takes out the rule that drops a cursor whose count is wrong, which was thought to mask it.
Seed 46 passes with only that rule taken out. It is caught as a sync that cannot complete, and not as a false "up to date", since the signed answer still shows that the device lacks something.

Each seed passes without its patch.
