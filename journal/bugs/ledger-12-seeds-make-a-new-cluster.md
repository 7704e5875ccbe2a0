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

**Left.** Two nodes that start from seeds still take the revocations of a third, which may have been away, once the operator has confirmed. Making them wait for the administrator too left five seeds of the simulation without progress, so that was taken back.

A later try, 5500ca2c and 16b8aeb3, passed the simulation and a tester. But two cases of `StoredFormatsTest` then waited for an administrator, since its archives have one store of three. It was taken back too, until that test has one who can sync.
