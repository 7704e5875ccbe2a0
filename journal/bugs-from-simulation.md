# Bugs that the simulation found

Each seed is the first that showed the bug. The simulation changed between sweeps, and any change to
it or to the protocol reshuffles every run, so these seeds do not replay on today's code.

No seed faulted the quorum, incarnation or lease rules themselves. The bugs were in what lies
around them: damage, the inbox, and what a cursor does not say.

| Seed | Broke | What happened | Fix |
| --- | --- | --- | --- |
| 224 | P4 | A grant and its inbox notice were two writes. A crash kept only the grant, which was then acked. The grantee was "up to date" without the space, for good. | Notices are written first. |
| 162, 397 | P4 | A damaged access record made a device think that it was no member. The space dropped out of its syncs, and so was never repaired. | A space with damaged records stays in the sync. |
| 281, 227 | Progress | Sealing refused a bundle that needed a damaged item. Every sync starts by sealing, so nothing could repair it. | `Holdings.addOwn` accepts damaged needs. |
| 754, 2432 | Progress | The same trap, when sharing the organization's directory. | Sharing waits for the repair. |
| 43, 284 | Progress | A queued notice was damaged. Only its recipient may fetch it, and its grant waits for its ack. | It is made again from the grant. |
| 20 | P1 | A replica with a damaged access record passed over a bundle, stored the next, and signed a receipt for that. The ack covered a bundle that one disk held. | `Gaps`: no receipt for what follows an item that the replica never had. |
| 977 | Progress | Two such replicas told a member that it was none, which it took as final. | They answer "not ready". |
| 1141 | P1 | One peer's founding record was damaged, so a wiped replica passed over all that the peer sent, and voted. Acked bundles were left on one disk until the next repair. | `LastRepairs`: ask both peers again before voting. |
| 607 | P3 | A device cached which of a removed author's bundles were held until its log grew. A repair does not lengthen the log, so two members showed different documents. | The cache is dropped on repairs too. |
| 146, 198, 301 | Convergence | A lying host left a device and the cluster with different sets while the device's cursors still held, as by signing receipts for an upload that it dropped. Nothing compared the two again. | `Audits`, below. |
| 1523 | Convergence | A false "you are removed" answer listed a bundle. Such listings are fetched without parts, so the member stored it without its attachment, for good. | Bundles always bring their parts. |
| 5196, 6238, 18699 | Listener | An item that was acked while damaged on the device was never reported to the application as acked. | The ack counts only once the copy is sound. |
| 33384, 60895, 75638 | Progress | A replica with a damaged access record could not judge a sound bundle from its peer, and logged it as damaged. The peer's only copy was then lost, and the entry failed every reader. | While its own records are damaged, a replica takes its peer's word. |
| 11228 | Progress | A removed device could not fetch a record that was damaged on it, and was never up to date again. | Damage in a space that turns it away does not count. |
| 4317, 5622 | False alarm | Replicas with a damaged access record answered a member's offer as a stranger's, with "all missing". The device warned that the host had lost its data. | They answer truly. |
| 21730 | False alarm | An old process that outlived its replacement and one lagging replica both lacked an item, which the device took for a loss. | The two replies must name matching incarnations. |
| 59739 | False alarm | A device relayed a founding record, but its own grant had not arrived. Replicas told it, as any stranger, that everything was missing. | `Stored` says "will not tell", below. |
| 120046 | Convergence | A sync that ended with a grant refused retired that grant's notices. After a restore the grant went up without them. | Notices stay in the outbox while an access record does. |

Seeds 1141 and 1523 ran with a planted fault (no wait for old leases). They failed in ways that the
plant could not explain: the 4 s wait had been hiding the first, and the second was only rare. A
planted fault that is caught for the wrong reason is worth reading.

## Noticing a dropped upload

The design promises to detect the loss of anything that a device saw acked. It relies on a cursor
that no longer matches, but a host that never logs the item keeps every cursor valid. Options, weighed
on paper:

- Put the tree's root in every answer. Exact, but each read would fold the tree.
- Keep an item in the outbox until some listing names it. That needs a write for each listed item,
  and does not find what a host hid.
- Compare the lengths of the two logs, which both sides already know. If they differ, compare trees.

The third is free, and was built. It does not notice a host that drops exactly as many items as it
hides, until the counts part.

## "Missing" and "will not tell"

A replica answered a stranger's offer with "all missing", so that it would learn nothing. The device
took that for a loss. Two special cases, for removed members and for damaged records, had told more
devices the truth, and 59739 was a third way in. Telling everyone the truth is the least code, but
then an id alone would buy a fact about a space that one cannot read. Now a stranger's offer is marked
as withheld, and the reply to bodies says which of them were new, at a byte each. A device whose
grant was lost still warns, since that grant is new to two replicas. We removed both special cases, and
had to put one back: a removed device whose copy of an acked item was damaged could neither show it
nor fetch it, and never finished a sync. Removed members are told the truth.

## A notice lost without its grant

Only its recipient reads an inbox. If a host lost a notice and kept its grant, by lying or by
restoring partitions to different ages, no device was placed to notice (seeds 408, 459, 486). The
options were weighed on paper.

| Option | Why not |
| --- | --- |
| Offer every notice in every sync | 40,000 items a sync for the administrator of a large space |
| Replicas make notices again from the grants they hold | A new path between partitions, and nothing says when: the partition that lost them cannot know whom to ask |
| **Whoever made a notice sends it again, a page an hour** | Chosen. It runs after completion, and all other syncs cost what they did. |

So 40,000 notices take about 160 syncs an hour or more apart, and none heals if every device that
held it is gone. The calm now excuses only that. `GrantStoriesTest` tells these bugs as scripts.

## After moves and reclaiming

At 991ed57, 100,000 seeds and 17,250 with moves had three failures.

- **A gateway that had missed all its peers' new keys stayed useless** (100112990). It held no partition, so
  nothing in it waited, and only a waiting node looked for the cluster. A tablet with the same old map could
  reach no other node. A node that has lost every peer for 5 s now looks too. `MoveStoriesTest` has the script.
- **Seed 85760 reported a breach of P1, and the fault model was wrong.** An acked bundle was on two replicas.
  The third had its attachment's parts but not the bundle, and rightly reclaimed them. The model still took
  those parts for a third copy, so it let one real copy rot and then lost the other's disk. No protocol
  survives that. A part now counts only beside its item, which bars 3 of 459 rots in the first 600 seeds.
- **The checker expected a dead machine to erase its disk** (100119013), after a rollback of the whole
  cluster had put an old one back in it.

Both corrections were reviewed independently.

## A notice that was held was taken for acked

Seed 3000072 broke P4. A device read its own notice from the only replica that had it, and then got the grant from a
shipmate. Holding the notice already, it did not queue it, and so had the grant acked first. A clone of that device was
then up to date without the space. Since 7cb9e31 a grant's notices are always queued with it. `GrantStoriesTest` has
the story, also with the notice rotten, and both fail without that commit.

The other ways in were read for the same gap, and none was found. A sync file's items enter by the same call, a courier's
file carries every queued notice ahead of the grants, and salvage queues an unreadable entry again under its own key.

## A lost history, found one bundle at a time

Seed 9005625 at 24f8b5d rolled every server back, and left a tablet with new work and with cursors that still held. Only the
logs' lengths could show the loss, and they are looked at once the upload has ended. But the upload needed the lost bundles.
Each refusal named one more ancestor, a round took half a second, and after 60 the sync ran out of time. Nothing was lost, and
later syncs would have gone on from there.

Queueing all of a refused item's past would cost its whole history whenever one replica lags. Instead, a round whose upload
fails has trees compared in each space where a quorum has lacked a saved item. `LostHistoryStoriesTest` has the case.

## A subscriber stuck on a node that had left

In seed 131009547, at 1678a8b, a lying gateway gave a subscriber a forged map of a later version. It was then declared lost, and
ran on. Its peers refused all that it forwarded, and the device ignored the true map as older, so it failed every sync and never
changed gateway. A real node exits soon after it learns that it has left, which would have ended that.

Such a node now sends devices on. The first try did so at once, and broke two stories, in which former replicas are
a returning device's only source of the new map. The second did so unless the device's map was older, and four seeds in about 10,000, first 132003352,
then had a device with a forged map that named only such nodes. Their refusals had been what made it go back to the true one. So a device
is now sent on only when its request fits the node's map, which shows that it knows the replicas.

## Eight seeds in 100,000, at dc0d518

| Seeds | Whose fault | What happened | Fix |
| --- | --- | --- | --- |
| 41017098, 41049235, 141013543 | The device's | A comparison of trees kept its `SpaceStore` between replies. Another task's write failed and the store was reloaded, so the kept copy ended at an item that was gone, and reported a gap. | It looks the space up at each reply (d617c5c). |
| 141003942 | The device's | After insisting at a node that had sent it on, a device resumed its round of gateways from there. Nodes that had left sent it on again, so it circled among three. | It resumes where it broke off (8b8c7e0). |
| 41070967, 41073067 | The checker's | A removed device's bundle rotted after a shipmate had relayed it. Two receipts acked it, but the listener needs a sound copy, and the checker hears of acks only there. | For such an item it looks for two fsyncs. |
| 41032527, 41074121 | The checker's | After a rollback, a replaced process still had the item, and answered for its node. The checker looked only at the newest disks. | It looks at those processes' disks too. The calm still demands three copies. |

Each seed passes at dc0d518 with only these fixes added.

## Planted faults that few seeds catch

At fedd77d and 24f8b5d, two faults of moves took 2,512 and 4,258 seeds to catch, where 232 had been enough. The counts of faults and moves in 400
seeds were much as before. At 5a1904b, finishing before the lease cap failed 2 of 1,224 seeds, so the early catches were partly luck.
Whether the rate has also fallen was not settled. That fault now has a story in `MoveStoriesTest`, which catches it every time.

## The sweeps

| Commit | Seeds | Failed | Why |
| --- | --- | --: | --- |
| 441e0c6 | 1 to 100,000 | 6 | Five from three bugs after damage, and one mistake in the checker |
| c921a9b | 100,001 to 150,000 | 1 | A grant went up without its notices |
| 4d2a600 | 1 to 100,000 | 6 | False warnings of loss |
| 60b6d76, fd5cf9c | 4,500 with moves | 2 | Mistakes in the checker |
| 991ed57 | 1 to 100,000, and 17,250 with moves | 3 | Above |
| 9f96093 | 1 to 100,000, and 20,000 with moves | 0 | |
| b3c81b4 | 7,000,000 to 7,019,999, and 4,000 with moves | 0 | |
| 24f8b5d | 9,000,000 to 9,015,999, and 4,000 with moves | 1 | A lost history, above |
| 1678a8b | 60,000, and 12,000 with moves | 1 | A subscriber on a node that had left, above |
| 1ef4ac9 | 45,000, and 10,000 with moves | 4 | The second try at mending that |
| 94812a1 | 10,000, and 12,000 with moves | 0 | |
| dc0d518 | 80,000, and 20,000 with moves | 8 | Above |
| afac46f | 80,000 new ones, and 20,000 with moves | 0 | |
| 8f5ffbe | 80,000 new ones, and 20,000 with moves | 1 | In 157014904 a tablet's seed led only to nodes that had left, and it ignored their map. It now asks at the addresses in it. |

A change to the product reshuffles most seeds, so a clean sweep bounds how common the remaining bugs are, and
does not show that an old seed's bug is gone. The scripted stories do that.

## Wrong guesses

- The first fix for the unreported ack told the listener late, just before completion. That read the
  item after the last check for damage (12931), and forgot it if the sync ended first (6238).
- The first fix for the damaged notice offered its id instead of its bytes. Replicas tell anyone but
  an inbox's owner that everything is missing, so that could never be acked.
- `Gaps` and `LastRepairs` treated two symptoms of one cause, a replica that marks sound items as
  damaged. It took seed 33384 to reach the cause. Both stay, for items that are damaged at the peer.
- Six failures were the checker's. It expected a removed device (6087), and one that held no grant
  (10718), to bring back what a restored host had lost. It forgot a removal once the device's copy of
  it was damaged (9141). It demanded edits of a device whose removal had just arrived (4041). It took
  an item's bytes, sent by the liar as an attachment, for the item (10370). It stopped syncing while
  a device still had a shipmate's bundle to relay (2625).

## The sweeps at 8f5ffbe and b306eab3

At 8f5ffbe, with `testing/simulation/run seeds FIRST COUNT 4`, spread over 80 machines of 4 AMD EPYC cores:

| Seeds | Failed | Completed syncs | Acks | Also | Core-seconds a seed |
| --- | --: | --: | --: | --- | --: |
| 57,000,000 to 57,079,999 | 0 | 1.9 million | 5.3 million | 123,000 rebuilt replicas | 0.36 |
| 157,000,000 to 157,019,999, with moves | 1 | 650,000 | 2.1 million | 81,000 finished moves | 1.0 |

In the one that failed, a tablet did not find its moved cluster in time. That is fixed, and the seed passes; the sweep was not run again.
At that commit the simulation could also lose a violation that it had found, so these counts are a lower bound.

At b306eab3, on one machine, seeds 30,000 to 39,999 all passed. Of 2,000 with moves, from 100,030,000, one failed: [sweep-2](bugs/sweep-2-a-removed-tablet-offers-a-rotten-record.md), which is fixed.
