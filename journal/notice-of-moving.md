# A notice of moving

## The problem

A firm that left its host had no way to tell a tablet at sea. The tablet came back, synced with the former host, and was told "saved" and "up to date" while the office lacked its report.
Meeting a shipmate who had moved changed nothing. That is from a study that the project was given, not our own.

## Who signs

The options were argued, and only the last was built.

| Option | Verdict |
| --- | --- |
| Any administrator, late if it was revoked first, as with a raise | A cluster decides what is late, and here the notice chooses the cluster. A thief's cluster would call the thief's notice timely, and hide the thief's revocation from every tablet that followed. |
| The same, void whenever its signer is revoked | Revoking a retired administrator would send the fleet back to a host that it left years ago. And until a tablet hears, the thief still has it. |
| Two administrators | A thief promotes a second device of its own. |
| **The recovery key** | It cannot be revoked, so a notice is never late, and anyone may bring it: a seed, the former host, a revoked shipmate. A move is rare enough to fetch the key for. |

A later notice outranks an earlier one by its number. A number counts only if the list has that many notices, so no notice can take one that none could exceed. Whoever has the recovery key can still sign again; that stays a reason to found a new organization.

## How it travels

It is an entry of the revocation list, which already goes by cluster, shipmate and file. A new kind of entry would have made 0.5.0 refuse the whole list, so it poses as the reinstatement of a reserved id, which 0.5.0 also takes only from the recovery key.
So it needs no format level. That matters, since a raise needs the former host's nodes to be upgraded. The price is one new key in each space that is written to, as for any entry but a voucher.

The map's seeds could not serve as the firm's name: the host edits them, and a device asks there only when no node answers. The organization's seeds are a second signed entry, and are asked although the cluster answers.
That costs a handshake an hour for each process, and nothing for an organization that names none.

## What assumed one cluster for life

| What | Now |
| --- | --- |
| Acks, and what a quorum had listed | All is taken back in the transaction that stores the notice. A restore leaves these until a sync finds out, but here the former host may have saved weeks of work that the new one never had. |
| Receipts by item, and shipmates' hearsay | Deleted, or the new host would be accused of losing what it never got, and no courier could save that work. A file from a tablet that has not heard brings no hearsay. |
| Cursors | They go by node key, so the new nodes are read by trees. They hold again after a move back. |
| Freed spaces and photos that are not here | The old word stays, since only it lets the device say that the new cluster lacks them. The warning names the former host, and has no receipts. |
| Eviction, freeing and erasure | They wait for a complete sync, by the rule for restores. Generations start afresh. |
| Links, rounds and carriers | A link belongs to one cluster, and no frame or timer of it runs once the device has left that. A carrier's receipts are checked under the rider's own map. |
| Couriers' receipts, `org connect`, invites | Those of a cluster that was left are refused. |
| Dates of late work | A notice has the former map, so a device that is enrolled later reaches the same verdicts. Each cluster's generations come after all of the one before, so the rules for restores apply unchanged. |
| Notices in inboxes | They are all sent again. |
| Salvage, and a restored tablet | No row says which notice was followed. A device follows whenever it is pinned to a cluster that its list has left, or to none. |
| Invitation links | They name the former nodes, and must be made again. |

A device that is pinned to a cluster which no notice names stays there. Otherwise a new tablet of the third cluster would follow a shipmate's old notice to the second.

## What the simulation found

Seeds from 8,000,000,001 move to an empty cluster in mid-storm, with every other fault of a forgetful host. From the moment that a tablet has heard, all that it calls saved must be on two of the new replicas.

**A wrong guess:** that dropping the link was enough. In one of the first 150 seeds (68), a round had ended late at the former host, the notice came, and the sync then ran out of time. It reported "current as of" that round. A sync now forgets every moment that rests on a cluster which it has left.

## What a test on real processes found

| Find | My wrong guess | Now |
| --- | --- | --- |
| A tablet that got the new `cluster.json` by hand freed work that only the former host had. | That only a notice needs to take the old word back. The notice then found nothing to do. | Whatever pins another cluster takes it back. |
| So did one that had stored the notice under 0.5.0, and was upgraded. | That following it at the next sync was soon enough. | It is followed when the device opens. |
| A tablet that was revoked after the move had an edit acked by the former host, and the edit took effect everywhere. | That this was the same small gap as after a restore. But a former host never learns better. | Its receipts do not count against a revocation that was signed after the notice. The price is that such a device's honest work is held too, if the new cluster had not got it. |

## What is left

- The former host's receipts still count against a demotion or a removal that it never got, and against a revocation from before the notice that did not reach it. A restored cluster has the same gap.
- If an administrator who has not heard dates a revocation at the former host, work that only the new cluster had is held until `space admit`.
- A tablet that has heard takes no receipts of the former cluster from shipmates.
