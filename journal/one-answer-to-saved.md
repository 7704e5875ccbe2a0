# One answer to "is it saved?"

## The problem

Testers of 0.6.0 showed that an item's status depended on the road by which it came. Twelve of their thirteen recorded loads failed, most with a saved report that turned unsaved (their figures).
The verdict lay in the outbox's states, in the vouched positions, in the listings of documents that came ahead, and in receipts. Five callers each combined some of those.

## The rule

A quorum's word saves an item, however it came, if it is of the present generation and the device knows the decisions behind it. Only a quorum's denial, a restore or a move takes that back.

`Saved` now owns the listings too, and every count, freeing and erasure asks it. `TextStatuses` turns its answers for bundles into one for a document. `UnheardDecisions` says which items a receipt cannot count for yet, for a link, a carrier and a courier alike.
`Erasure.hasUnsavedWork`, `unsavedBesideLog`, `SpaceReader.hasUnsaved`, `Ride.knowsDecisionsOf` and `Receipts.namesUnknownRemoval` are gone.

## Where a shipmate's receipts are kept

| Option | Verdict |
| --- | --- |
| Mark the entry acked | Not built. An upload with one such entry asks all three replicas and reserves nothing, so a crew would send its bytes many times. A restore would not take the word back. |
| Take an unsent entry for saved if its position is vouched for | Not built. Any listing vouches, so an own edit would show as saved before its receipts, which wait for readers' leases. |
| **The entry stays unsent, and notes the generation of the word** | Built. Uploads are as they were. A new generation voids the word with no write, and a quorum's denial deletes it. |
| Let a revoked device's refusal answer an offer of ids | Not built. It would cover work with no receipts too, but the host could then have a tablet erase by an unsigned word. |

## Which receipts count

| Option | Verdict |
| --- | --- |
| Count a receipt only if the device has all of its signer's records | Right for a carrier. For a courier any grant ashore would void a voyage's receipts. On a link it adds a round to most returns. |
| Sign each ended author's items apart | Not built. A courier could strip the unsigned field, and the gateway expects one receipt for a request. |
| **The signed context lists the lapsed grants of the items that came as bodies** | Built. A courier always sends bodies, and the replica has parsed them anyway. |
| Also read the items that are only offered | Not built: a disk read for each id, in a storm. The device uses the first rule there, for others' work only. |

On a link, a receipt that cannot count yet is kept until the round's read has ended, and then counts whatever it names. The first idea was to fail the round, as a removed uploader's did. That breaks off a crew's upload, and one lying replica could repeat it for ever.

## The invariant

`StatusClaims` runs at every read in the simulation: a document that a process has shown as saved is not shown as `on_device` again, unless it has gained an edit, what is held has changed, a disk has rot, or the host may have gone back.

It found one more cause at once, with seed 350000029. The vouched positions were written with no fsync, so a kill, or any refused call that rolled its transaction back, unsaved what had just been shown as saved. They are now durable.
That costs one fsync in a round that confirms items and stores none, such as the one that follows a push.

Seed 500000003 gave another. An upload that one lagging replica could not take doubted all that this replica said it needed, though two others had it. Such an item is now offered again as saved, and only a quorum's denial takes that back.
