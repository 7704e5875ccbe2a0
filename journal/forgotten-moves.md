# Three former replicas that forget a move

## The problem

A starting replica learns its epoch from its two peers. If all three come back from backups that are older than
their partition's moves, they agree with each other, vote, and tell a tablet with that old map "up to date". No
present replica has lost a disk, so this is within the assumption of P1 and P4 as it is written for one partition.

The docs said that it takes a cut in the network too. It did not. With 6, 9 or 12 nodes, the first placement makes
triples that share all their partitions and no other. A node asked around only while a peer was silent, and the voters
survey no node that has left. In the simulation, three such nodes gave the wrong answer on a whole network. (A real
process also asks if it is a voter, or is not yet serving at a check that comes every 5 s. The simulation leaves that out.)

## What cannot be done

Take a cluster that was founded with three nodes, and has since replaced them all. In one world their backups are
started beside the living cluster. In another the living cluster has burnt, and the same backups are its restore. The
three nodes, and a tablet that knows only them, see the same frames in both. They must serve in the second, so they serve
in the first. No rule among the nodes closes this. It takes someone who knows which world it is.

## Options

Only the last was built. The others were argued.

| Before it votes, a node needs | What stays open | What it costs |
| --- | --- | --- |
| A majority of its map's voters, at every start | Any triple with two of the old voters, which is every founding cluster of three | With two voters down, no node can restart: the data path hangs on consensus. With all three gone, no order can lift that. |
| The same, only if no peer votes | The same | Single failures are spared. After a power cut that kills the voters, partitions with three sound replicas stay shut for good. |
| One node outside the triple, if no peer votes | An old map of three nodes; a fourth node that is restored or behind as well | A last surviving triple stays shut, so it needs a local override, a new kind of waiting in the status, and a remedy. |
| The operator's word, after `backup restore` | Disks restored in any other way; and whoever starts three old nodes on purpose gives the word | Every restore of a whole cluster takes the operator's key, or a flag on each host. |
| Nothing, but it asks until a node outside its partitions has replied | Three that can reach no node that knows better; the moments until the reply | One link and one request at a start, in clusters of six or more |

Each rule that waits narrows a case that takes three wrong restores and a cut network, leaves its likeliest form open,
and adds a way to lose service after a disaster. Asking closes the case that needed no cut. A restarted replica waits
4 s for old leases anyway, so a reply nearly always comes first; three empty disks do not wait, and have one round trip
in which to err. If the network was cut, the wrong answers now end when it heals.

`MoveStoriesTest` has both stories, and each failed with a breach of P4 before the change.
