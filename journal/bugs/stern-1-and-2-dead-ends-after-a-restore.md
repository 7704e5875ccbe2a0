# stern-1 and stern-2: two dead ends after a restore

Status: both are fixed, stern-1 by `backup adopt`.

**Found** by the tester of [store ids](../store-identity.md) and [founders](../founders.md), by following the manual. Neither lost anything or answered wrongly.

## stern-1: the node's own disk is put back after its backup was restored

The folder names the restored store, and a confirmation names that whatever lies in its place. So every partition waited for a store that the operator had deleted, and no command ended the wait.
The node cannot tell this from [bowsprit-1](bowsprit-1-and-2-another-store-is-read-after-a-restore.md), where the restored disk is late and an older store lies on the mount point. Only the operator can.

| Option | Verdict |
| --- | --- |
| Remember the id from before the restore, and take that store when it shows | A guess. The store on the mount point may be that one, and older than the backup. |
| Let a second confirmation name what is in place | The same guess, for all nodes at once. A second one is also how an administrator is named. |
| Tell the operator to delete `own-store` | Needs no code, but a 0.5.0 disk has no label, and would then be upgraded as if it were whole. |
| Have `backup confirm` refuse | It would also refuse for a late disk, for which waiting is right. It warns, and names the step. |
| A command for one stopped node | Chosen |

`backup adopt` adds no state. It does what `backup restore` of that store would: a new id, counted as restored, which no earlier confirmation covers. It does not note which partitions the store held, so a confirmation may ask for a leaver that it could have passed over.
`cluster status` names it for any node that lacks its store, since a node does not say why it does.

## stern-2: two nodes are restored from before their rotation

Each learns the later map from the third node, and exits since its keys are not in it. A confirmation finds one stopped node, its own, and refused for lack of the other.
But it finds every stopped node in a cluster's folder, so the refusal now says to move the folders there.

**Fix.** A restored node that nobody has vouched for now refuses a map with later keys for it, and runs on, as one from before a generation does. So a confirmation on any host finds it.
Its retired keys sign nothing: it cannot vote unvouched, and takes no vouch once it has seen that map. A restart forgets the map, which leaves it like a backup that has yet to hear.
The way round stays for a folder that already has the later map. `RestoredKeysAndFoldersTest` has both, and the new case failed without the fix. No seeded test crosses restores with rotations.
