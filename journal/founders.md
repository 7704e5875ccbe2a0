# A restore founds a generation with new keys

## The problem

`backup confirm` began a generation from whatever it could reach, under the same keys. Any node of the lost cluster could still turn up and be heard, so the cluster had to cope with each:
it joined their maps into further generations, took retired nodes back on a guess, and waited for whoever those maps named.
That gave the waits [chandler-1](bugs/chandler-1-a-restore-waited-for-long-gone-nodes.md) and [ops-15](bugs/ops-15-stale-node-brings-dead-fellows.md), and let [two confirmations](bugs/operator-1-ack-after-a-restore-is-erased.md) pass each other by. A device could also go back to the lost cluster's map, since the keys were the same.

## The rule

The command finds the nodes, has each make new keys, and signs one charter that names them and their [stores](store-identity.md). Everybody else is out. The operator says once whom to give up, with `--without`.
`Generation.meet` and `join`, `Departed`, `ConfigStore.sight`, the unsigned confirmation and `confirmed.json` are gone. The idea is from a study that the project was given, not our own.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Where do new keys come from? | The study has a command on each host that prints them, and another that takes them all. Or the one command asks each running node, as `cluster rotate` does. | The second. The manual's steps and names stay. |
| Do backups hold keys? | The study says no. | They do. One node can then be restored with no operator's key. A restore of the cluster retires them all anyway. |
| A node that does not answer | Wait for it, as before; drop it silently; or refuse until it is named | Refuse. To wait needs its old key to stay good. |
| A partition whose replicas are given up | Place it on founders at once, or leave the lost nodes in their slots | Leave them. The rules for revocations count a lost replica as one without a list, and a new placement would hide that. A replica with no peer left now reads the other founders too; it did not. |
| The entries of nodes that are out | Keep them, endorse them anew, or give them a key that nobody has | The last. An old serial locks out a device that knows a later rotation, and a new endorsement revives a key that may be stolen. |
| A node that only the operator's folder knows, as it was added after the backups | Refuse, or go on and name it | Go on, as before, unless it runs or was restored beside the others. It is entered as lost, so its number is not used again and it is told if it starts. |
| A restored node that finds itself retired, or outdated by a generation | Exit, as before, or run on without voting | Run on. The command could not have found it on another host. |

## Which leavers may matter

[kedge-1](bugs/chandler-1-a-restore-waited-for-long-gone-nodes.md) showed that counting stores which know of a leaver is not enough: a partition can move between two backups and be in neither. A restored store now also says which partitions it held.
A leaver is passed over only if each partition was held by some store that knew it had left. An empty store then counts for nothing, where it used to count against.

## What is left

- **Two confirmations** now take the operator's key twice. With one copy of the cluster's folder the second refuses until the first's founders run or are given up. With two copies that never meet, the later wins.
- **K4** is as it was unless a restore lies in between. Old disks of removed nodes agree with each other, and only a device that has seen a later generation refuses them.
- **Two generations that begin within seconds** are no longer joined. If the earlier has decided past the later's version, the operator confirms again.

## What it costs

A restore needs the operator's key. Every device must search for the cluster once, as after a rotation of all nodes. Backups from before it cannot give one node its keys back.

## What the tests found

- My first test had two nodes restored from before an earlier generation, and expected both to notice. Replicas that wait for the operator do not search for the cluster, so neither did. They cannot vote, and the command finds them, so I left that.
- The seeded test stalled in 4 of 100 seeds, with a node that voted and never became sure of the revocations. The simulated folders had no `revocations` file, so the cluster rightly waited for an administrator. They have one now, and half of the restores lose it.
- The simulation's stories of saved and late work after a restore had all kept the nodes' keys. With new keys they hold, since receipts carry their signers' endorsements. One message did not: a courier's old receipts were blamed on a changed key, and not on the restore.
