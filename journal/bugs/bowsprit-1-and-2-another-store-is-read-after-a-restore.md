# bowsprit-1 and bowsprit-2: after a restore, another store is read in place of an outsider's

Status: fixed, by [giving each store an id](../store-identity.md).

**Found** by the tester of the fix of [recall-1](recall-1-a-recalled-node-starts-without-its-disk.md). In each, a report's three replicas give it up after the backups. All nodes are restored and confirmed, and those three start before their disks are mounted.
A tablet is then "up to date" without the report, which the backups still hold.

- **bowsprit-2.** They were only drained. `RestoreState.mayStandInFor` guards just the nodes that had left, so these answer that they have nothing. `cluster remove` then succeeds, and mounting the disks no longer helps.
- **bowsprit-1.** They were removed, and each had once rebuilt on its bare mount point. `Founding.lacksStore` knows only a store that never caught up, so they hand over the old ones and leave.

**To try,** as the tester suggests: let no outsider answer from a store that lacks the label which `backup restore` wrote.
