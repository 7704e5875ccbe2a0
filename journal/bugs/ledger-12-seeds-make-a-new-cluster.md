# ledger-12: three nodes that started from their seeds were a new cluster

Status: fixed.

**Found by** the tester of the project's own record, who also wrote the script. The manual had it as a limit.

**How it showed.** All nodes lost their volumes, and started from the folders that they had been installed from. A reader was "up to date" without a saved report.

**Cause.** Three empty stores voted together, since that is how a cluster begins. Nothing in a seed can tell its first start from its second.

**Fix.** That knowledge now lies outside the seeds. `cluster init` leaves one permit for each node in the cluster's folder. `cluster begin` uses them up, and so does a node that starts inside that folder.
An empty store with no permit tells its peers that it is restored, so the rule for two lost replicas applies. So does any empty replica of a partition that has ever moved, which covers the seeds of added nodes.

The revocation list had the same mistake: three nodes with no list agreed on an empty one. They now wait, and after a confirmation they wait for the named administrator. Such a node also refuses `cluster vouch`.

**Weighed.** Letting `cluster status` use the permits would have spared the new command. But a copy of the cluster's folder that was put in a safe after `init` is first used in just such a disaster.

**Tests.** `DoubleLossStoriesTest.threeEmptyStoresAreNoNewPartition`, and `EmptyStoresTest` on real nodes. In the seeded runs every replaced disk now lacks its permit.

**Cost.** One more command when a cluster is installed on other hosts.

**Two seeds beside a third that was away.** They took its revocations, so after a confirmation a revoked tablet was served. Two replicas with no list now wait for the named administrator, as two restored ones do,
unless some node's list is known to be current. `DoubleLossStoriesTest.twoEmptyOrLostReplicasDoNotRelyOnTheRevocationsOfAThirdThatWasAway` shows it. [davit-3](davit-3-lost-replicas-revocations.md) is the same for lost nodes.

Two tries left seeds of the simulation without progress. In the second, the nodes asked for the administrator only once confirmed. Until then they could not copy, so some never came to ask for the confirmation either.
A third that has a list shows that the cluster is not new, so they now ask at once. The simulated operator, too, brought the administrator only when three nodes waited.

That fix was taken back once, because two archives of `StoredFormatsTest` have one store of three and no administrator. The test now gives their two empty nodes the empty list that the later archives have.
