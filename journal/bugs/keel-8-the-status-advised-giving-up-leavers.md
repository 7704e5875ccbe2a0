# keel-8: the status advised giving up leavers in an outage of the buckets

**Found** by the tester of handovers and the cold scrub. While a cluster left the cold tier with both buckets down, `cluster status` said to mend the leavers' disks or declare them lost. They had the only record of the packs.

**Cause.** The status knew nothing of buckets, and had one piece of advice for every kept copy.

**Fix.** A node reports whether its buckets fail (`buckets_failing` in JSON). The status then says to bring them back and to keep the node. Otherwise it names the disk and the buckets, and says that the copy may be the only one.

**Test.** `ClusterStatusTextTest`, and `ClusterStatusTest.aNodeWhoseBucketsFailIsNamed`.

**Cost.** One field between nodes.
