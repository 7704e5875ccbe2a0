# Six faults of a space that is held in part

**Status:** fixed. A tester who wrote none of [joining](../joining.md) found them, two of them losses. They have three causes.

## No sync answered for what lies beside the log

| Name | Found |
| --- | --- |
| taffrail2-1 | A joiner unfollowed the space after the host's restore, was told that all was saved, and freed the only copy of a report. |
| bobstay-1 | The same, for a report that was fetched in an unfollowed space. |
| taffrail2-4 | A bundle that came ahead rotted. "Sync to repair it" never did, since the wish was in the memory of a command that had ended. |
| taffrail2-5 | An erasure deleted a bundle that it did not list, though another report had an edit in it. Searches then showed an old value in silence. |

The log has cursors, a table of damage and an eraser. What came ahead was looked at only in passing, while a space was joining, and only if the replicas' cursors showed a change.
Reading the code showed the same gap for a document that was fetched after those cursors, and in a space that was followed again.

Now every sync asks a quorum for the heads of all that exceeds the log, whatever the state of the space. A document is listed again if a head is missing, a node does not answer, or one of its bundles
cannot be read. Until a listing succeeds the doubt is on the disk, and freeing and erasing the space are refused.

| Option | Verdict |
| --- | --- |
| List all again after a restore | A host that goes back without a new generation is missed, where the log notices. |
| List all in every sync | Six round trips, and 64 bytes for each bundle. |
| Keep a cursor for each listing | As many questions. |
| Add the heads to the check of freed spaces | That runs after "up to date", and passes when nobody answers. |
| **Ask for the heads in the sync, and list only on doubt** | Chosen. About 64 bytes for each document, and no further round trip while joining. |

An unlisted bundle now stays if another report needs it, as in the log. Cutting the erased changes out locally would destroy them sooner, but no store would take the rest, so the other report's edit could never be passed on or healed.
The next sync takes the host's copy, which may have lost more.

## A stored edit was assumed to show

| Name | Found |
| --- | --- |
| taffrail2-6 | An erasure from a query's list destroyed a report whose waiting edit took it off that list. |
| taffrail2-2 | A shipmate's export, query and spreadsheet left out a joiner's waiting edit in silence. |

Before joining, only a hostile change waited for its past, so "has merged all" did not count those. It does now, which also keeps such an edit's photos. A catalog notes the documents with waiting edits,
and every list, feed and export takes its warning from there. The first idea, a term in the document's entry, fails for a report that the shipmate has never seen: it has no name, and so no entry.

A hostile writer can now make a space's exports exit with 1, until its change is held or the document is erased. They still write all that shows. A shipmate with 0.5.0 does not warn.

## Nothing was taken for an answer

| Name | Found |
| --- | --- |
| taffrail2-3 | A signed report that had yet to come "is not signed off". Its state and sign-offs were empty lists, and the space's feed had no warning. |

Each reader had to remember to ask. Now the one method through which they read refuses a document that is still to come and shows nothing. Only `exists` and `isDeleted` answer.

## More of these kinds, found by reading

- Following a joining space again forgot which documents were to come, so a new report could take an old one's name.
- A document whose listing failed stayed stale in silence, though the sync ended up to date. It now warns.
- A bundle that had rotted here and was lost on the host kept its report unreadable for ever.
- An erasure from a list did not ask whether a fetched document was here in full.
- `space erase` did not count edits that the host had lost. `doc status` and `doc snapshots` printed no warnings.

## Why the random test missed them

`JoinPropertyTest` compared devices only after all had synced twice, which heals every one of these. It also read each report after a salvage, which hid taffrail2-4.
It now checks after every step that a space says whatever its documents say, and has steps for an older shipmate, an erasure at sea, freeing after a loss, and nodes of 0.5.0.
With the fixes taken out one at a time, its six seeds find all but taffrail2-4, which has a story.

The storms' P4 left out a joining space altogether. It now demands every edit that was acked before the sync was asked for, in each document that does not warn of lacking some.
After a rollback, such a device must know of any loss beside its log.
