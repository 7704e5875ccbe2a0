# What a mirror's "current" rests on

**The problem.** A mirror said "current" when its cursors matched the replicas'. That says what it once wrote, and not what its disk still has. Testers showed a current mirror with [a lost segment](bugs/chart-10.md), and one with [a bad block](bugs/field7-12.md) in its index. It may be the only copy, so unlike a node it cannot just start empty.

## Finding the damage

| Option | Finds | Why, or why not |
| --- | --- | --- |
| Read every body at each start | All | A terabyte at 500 MB/s is over half an hour of lag for each restart (by arithmetic). |
| Keep a list of segments and sizes | Lost and short files | One more stored state, which packing and every crash must keep true. |
| Verify the index, and read each segment's last body | The same, and any rot in the index | Chosen. The index already says where each file must end. |

On a store of 10,000 bodies of 400 bytes, verifying the index took 2 ms and the segments' check 39 ms. With 1,000,000 they took 33 ms and 404 ms, and reading all bare bodies 122 ms. That is one run each, from the page cache, on a busy machine.

Rot inside a segment is left to the weekly scrub and the audit's samples. Founding reads every body, and counts what is spoiled.

## Mending it

| Option | Why, or why not |
| --- | --- |
| Start empty, as a node does | Loses what the host has lost, which is what a mirror is for. |
| Copy the index's rows round the bad block | A hole in a log or a tree is silent. It does nothing for a bad manifest, or a gap in the log. |
| Replay batches past a gap | Later rows count on the lost ones: positions, cursors, counters. |
| Admit the bare bodies into a new store | Chosen. It needs no index, and each item is checked as if a node had sent it. One way serves all three faults, and both running and founding. |

A first guess was that bodies name their space. They do not: the space goes only into the hash that is signed. But each item names an access record, a founding record's id is its space, and a notice names its inbox. Segments are in order of arrival, so one pass places nearly all, and the signature confirms each guess. What comes out of order, such as a mended record, waits for a last pass.

A lost bundle leaves a marked hole, since a later one by an author with the right names it. A lost access record does not: a member can upload a chunk that parses as an item, and a made-up need would then shut a space. What needs that record stays in the old folder, and comes from the cluster.

The revocation list is in no body. Without it a thief's late edits would count as early, so the mirror keeps the same copy beside its store as a node does. The dates were only in the index. This entry first said that an undated edit is held. That was a wrong guess: a replica keeps it, as [astern-1](bugs/astern-1.md) and [astern-2](bugs/astern-2.md) showed. Now all that a salvage finds of a device that is revoked, but not yet removed, is marked late until a replica says that it came early.

| Option for a lost date | Why, or why not |
| --- | --- |
| Leave the item undated | Puts a thief's edit in force, unseen. |
| Keep the dates in a second file | Would spare the saved work. But it is one more state to keep true, and a folder of 0.6.0 has none, so the rule below is needed anyway. Not tried. |
| Late, unless a replica says early | Chosen. With no host to ask it may hold the device's saved work too, and warns. The bytes stay. |

If the list is lost as well, the same rule is applied when a host gives it. Until then founding is refused.

**What is lost by it.** The time as of which the mirror was current, and a later map than the admission's. Memory grows with the access records, and with the bodies that nothing claims.
