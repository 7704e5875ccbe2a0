# Restored nodes wait to be vouched for

## The problem

[forgotten-moves.md](forgotten-moves.md) left one case open, and the manual called it a limit: the backups of three
nodes that were replaced, started together, agree on their old map. The fault report showed it with default settings.
We repeated it with real processes: back up three nodes, replace them all, write, restore the three elsewhere, and sync
a tablet that has the old map. It was told "up to date".

That entry also showed that no rule among the nodes can close it, and turned down "the operator's word" because it
adds a step to every restore of a whole cluster. That weighed a rare extra command against a silent wrong answer, and
was the wrong choice.

## What was built

`backup restore` leaves a file beside the store. While it is there, the node catches up but signs nothing, and takes no
seat among the voters, who could otherwise decide a second version 2 of the map. It surveys three nodes twice a second.
A reply from a node without such a file ends the wait. The survey needed no new message: a node that has left is already
refused and sent the newer map, and any other caller ends with a charter as new as the callee's.

The charter reaches the replicas by way of the disk, a moment later. So the release names a version, and a replica
votes only once it has that version.

| Choice | Taken | Instead of | Why |
| --- | --- | --- | --- |
| Where the mark lies | Beside the store | A row in it | The keys and the map are old too, and stay when `data/` is moved away. |
| Who may vouch | Any node without the mark | Only one that votes | Argued, not run: a peer that restarts at the same time cannot yet vote, and a node with no partitions never does. |
| The operator's word | `backup confirm` on one host | An order signed with the operator's key | The operator's folder may have a newer map than the backups, in which these nodes have left, so it would not call them. The key may have burnt too. |
| | | A flag of `backup restore` | Whoever forgot it would have to restore again. |
| On the wire | "I am restored" | "I vouch" | A node of the last release sends neither, and must count as not restored. |

Disks that are rolled back by other means carry no mark. Nor does a node that is given only its old keys and an empty
store, so it can vouch wrongly for two restored ones.

The test with a real replacement took 65 s on a busy machine. To the three and the tablet, a cluster that has moved is
the same as one that is switched off, so the test now does that, in 27 s.

## `cluster lost`

It asked for `--accept-data-loss` only if two replicas of a partition were given up. But the case in which `status`
suggests the command, one node dead and one restarted, is just the one in which nobody knows whether the restarted disk is
whole. An acked item is on two of three replicas, so giving up one is safe exactly while both others vote. That is now
the rule. It asks for the flag after a harmless restart too, since a node cannot prove that its disk did not go back.

The command checks this, not the voters. Their census is as old as its own, and a disk that is wiped just before
their decision does no more harm than one wiped just after it.
