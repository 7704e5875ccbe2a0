# Which store a node runs on

## The problem

Seven marker files and three classes tried to tell whether what lay in `data/` was the node's store. A start always opened or made something there, and judged it afterwards.
Each round found another way past the judgement: [fathom-1](bugs/fathom-1-empty-stores-inherit-a-confirmation.md), [recall-1](bugs/recall-1-a-recalled-node-starts-without-its-disk.md), and then bowsprit-1 to 3. All were a false "up to date".
`RestoreMark` read its state back out of English sentences, and no seed ran any of it.

## The rule

A store has an id, and the node's folder names one. With none or another in place, the node opens nothing, writes nothing there, and answers no replica. `StoreTrust` has the three ways out, and no threads, files or clocks.

| Option | Verdict |
| --- | --- |
| The node's key lives in the store, and only a command makes one. This is the design of a study that the project was given, not our own. | The simplest proof. But every emptied disk then needs the operator's key, and a cluster could no longer heal itself. |
| An id, with the key outside. The node makes a store once its peers are current. | Chosen |
| Make the store at once, and keep it silent until the peers are current | That was the old way. Each part that can speak must remember to be silent, and a stand-in is left on the mount point. |
| Make it once any one partition could be rebuilt | Two late disks that share a partition would both be disowned, and need the operator though nothing was lost. |

The state lies in the folder, in `own-store`, and the label in the store never changes. So each step is one durable write, and a crash between two leaves the node without a store, as it was.

## The model

[store_model.py](results/store_model.py) tries every order of events on three replicas and an outsider after a restore. It extends the study's model with a key outside the store, and nodes that rebuild unaided.

| Rules | Result |
| --- | --- |
| As built | No fault in 327,588 states. In 2,916 of them all three replicas have rebuilt with no operator. |
| A store has no id | A wrong answer |
| A node makes a store without asking | The last copy is disowned. |
| A restored store that has yet to vote counts as current | The same |
| A node asks only about its own partitions | The same |
| One current peer is enough for a replica | The same |
| One current replica is enough for an outsider | A wrong answer |
| A restore keeps the keys | A wrong answer |

**My wrong guess** was the last but one. One replica that votes has read every founder, so I let an outsider go after that. The model found the hole at once: the other two had read that replica before it read the outsider, and they are a quorum.
The model leaves out incarnations, voters and moves. `StoreTrustPropertyTest` runs the real rules on the simulated nodes, with a move between the backups and the restore. With the asking taken out, 16 of its first 40 seeds fail.

## What it costs

- An emptied node waits for all its partitions, where it used to rebuild those that it could. Beside a dead node that is not fenced, it waits until that is started or declared lost.
- A node that was wiped with its folder's record, or was just added, now needs half of the voters to vouch for its map, as any other without a store. That let the state "novice" go.
- A folder that is lost while its disk survives no longer knows that disk, which then counts as a backup.
- A disk that is mounted after the node has begun to rebuild on the mount point counts as a backup too. The unit's `RequiresMountsFor` prevents that, and so does a link.

A confirmation used to name a whole store by a name that only its process knew, so that no later copy was covered. That was recall-2. It now names the id, and `own-store` notes when the store has caught up under it, after which it covers nothing.
