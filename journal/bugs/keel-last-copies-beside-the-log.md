# Last copies beside the log

**Status:** fixed. A tester found four faults, two of them losses, and a seeded run a fifth. [Six earlier ones](taffrail2-partial-spaces.md) were of the same family.

| Name | After the host's restore |
| --- | --- |
| keel-1 | A joiner, or a device in a freed space, evicted the last copy of a photo that it had fetched. |
| keel-5 | It never uploaded that photo again, said that all was saved, and freed it. |
| keel-2 | A courier's receipts made a joiner's report "saved", though the edit under its own was lost. |
| keel-3 | A removed joiner with the only copy of an edit said that all was saved. |
| Seed 16300000024 | A removed joiner did not notice a host that went back with no new generation. |

## The cause

What lies in the log has one judge, `Saved`. Two kinds of bytes lay beside it, each with a rule of its own, and neither knew how old its word was.
Deleting asked "is it in doubt?", but statuses asked "is it lost?". Fetched files asked nothing.

The rule now: **a device calls saved, or deletes, only what a quorum of the cluster's present generation has vouched for.**

| Bytes come by | Who answers for them |
| --- | --- |
| An edit, a sync, a push, a shipmate, a file | `Saved`, as before |
| A fetched photo | `Saved` too. The fetch brings its header into the log, and gets receipts for it. Syncs then offer it, and upload it again. |
| A fetched photo whose header could not be had, or one that an earlier release fetched | Its row has the generation from which it came. |
| A document that came ahead | Its row has the generation that listed it. A removed device gets receipts for its heads in every sync. |
| A document that is shown from a snapshot | It is never called saved. It has no items, so it can heal nothing. |

`Restores.isPresent` judges a generation, which includes the cluster's key, so a move counts too. A courier's receipts now tell of a restore, on any device.
`unsavedBesideLog` is the one count that the status, the fleet's list, freeing and erasing ask.

## Finding a photo's header

No replica lists headers by document, and a document does not name them. But a header's id covers only its author, grant, document, size and roots, and not its signature.
So the device works out one id for each of the document's writers, and asks for those. That needs nothing new of a node, and costs two round trips.

| Option | Verdict |
| --- | --- |
| Only keep such files after a restore | They could never be healed, and a host that goes back in silence would be missed. It remains as the fallback. |
| Keep headers beside the log, like bundles | A second outbox. A header needs only its grant, so it fits in the log. |
| Sign a new header | A reader cannot, and the quota would be the wrong device's. |
| Have replicas index headers by document | A new index, over every old store. |

## What is left

- A file with no header, which the host has lost too, stays unsaved on that device until a shipmate brings the header or the document is erased. Its space cannot be freed meanwhile.
- Between a restore and its next sync, a joiner counts every document that came ahead as unsaved, though few are.

## Why the random test missed them

`JoinPropertyTest` had no photos, couriers or removed joiners, and its restores began no generation. A second test there has all four.
Taking out the header's fetch, the courier's word, the files' generation or the documents' doubt each fails its first seed.

## A push that nothing confirmed

Another tester saw a joiner's background sync stay "up to date" beside an unsaved report (logbook-2). A pushed bundle whose needs were here entered the log, which no sync of a joining space reads.
Such a push is now only a reason to ask a quorum, as it already was for any other author. Counting it as unsaved instead would have left it so until the history came.
