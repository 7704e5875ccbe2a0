# slipway-3: a stale survivor vouched for a restored cluster

Status: fixed, but for two restored voters of three, which is [slipway-5](slipway-5-one-stale-voter-of-three-vouches.md).

**Found by** the tester of the operator's tools; the steps are from that report. Its script showed it again for me.

**How it showed.** One of five nodes is down while the map changes. The other four are lost, and come from backups. The fifth runs again and vouches, so no generation begins, and the voters
decide the same versions a second time. The operator's folder keeps the lost cluster's map: status showed waiting partitions that served, `cluster wait` never ended, and `may-stop` answered by the wrong map.
It is [operator-16](operator-16-restored-cluster-splits-over-its-map.md) by another way in.

**Cause.** `Probation` and `Confirmation` took the word of any node that had kept its store. That shows that it has forgotten nothing, not that it heard of every decision.

**Fix.** `Vouchers` is the one rule for both: a majority of the voters, which shares a member with every majority that decided something. Of three voters one is enough, so that two can still be restored with no operator.
With fewer, the restored nodes wait, and status asks for `backup confirm`.

One node begins a generation, so any node may vouch for one that is newer than the restored node's own and has seen no decision yet. The file `restored` notes the node's own, since it may restart after learning the new one.

`ClusterStatus` also notices when no node ends a survey at the folder's version. It then shows one trouble, which names `backup confirm --operator-key`, and spares no node.

**Weighed and dropped.** Beginning a generation with no operator whenever most voters were restored, as the report offered. A generation outranks every other map, so old backups beside one forgotten node could take over a cluster that lives.

**Cost.** A restored or wiped node waits while fewer than three other voters of five run, or none of three. If they are gone for good, it takes `backup confirm`.

**Left.** A never-started folder still becomes fit to vouch on one node's word ([ops-13](ops-13-unstarted-folders-vouch-for-a-backup.md)), and then counts if it is a voter.

**Tests.** `ProbationTest`, and in `RestoredClusterTest` `aSurvivorThatIsNoVoterLeavesTheRestoredVotersToTheOperator` and `aFolderWithAnotherHistorySaysSoAndSparesNoNode`. I saw them fail with the fix taken out.

**The tester's script was changed.** It required the restored nodes to serve with no operator. It now runs `backup confirm` if they wait. Its verdict is unchanged.
