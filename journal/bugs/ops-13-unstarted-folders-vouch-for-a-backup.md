# ops-13: two never-started folders vouched for a restored node

Status: fixed.

**Found by** the tester of the operator's tools, from the code. I showed it on real nodes: a cluster is lost, one node comes from its backup, and two from the folders as `cluster init` made them.
All three served with no `backup confirm`, which then said that it was needless. So no generation began, and the lost cluster's later maps could [split the cluster](operator-16-restored-cluster-splits-over-its-map.md).

**Cause.** A novice became fit to vouch once it had met any node that was not restored, and another novice counted. That was how a new cluster got its first such node.

**Fix.** A novice now needs a node that vouches. In a new cluster a voter takes the first step, once every node that holds a partition has answered as a novice. Only voters count, since a thousand nodes that each asked all would open a million links.

**Cost.** If a node loses its store before a new cluster's nodes have all been up together for half a second, nobody vouches for it, and the status asks for `backup confirm`.

**Later.** In 0.3.0 the two novices still voted before the command was run. [They now wait](../two-lost-replicas.md), as `DoubleLossStoriesTest.twoEmptyStoresBesideABackupAreNoNewPartition` shows.

**Test.** `ProbationTest`. I saw its three tests fail without the fix.
