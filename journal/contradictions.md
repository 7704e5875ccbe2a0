# Where the documents contradicted each other

A reader who listed every promise of 0.2.0 found 19 places where one page took back what another gave. For each, the product should
keep the stronger statement. Only where it cannot were the words changed.

## The product now keeps the stronger one

| # | What was taken back | Now |
| --: | --- | --- |
| 6 | "Nothing is lost; run it again", but some work could never be saved | Work on [a lost photo](bugs/k5-work-on-a-lost-metered-photo.md) is saved, and [a damaged unsent bundle](bugs/tablets-2-a-damaged-unsent-bundle.md) is salvaged. The pages on exit 75 and on failing reads now name the salvage. |
| 8 | A new meaning always comes as a new kind, but 0.2.0's did not | [Older releases are stopped](bugs/k12-releases-show-different-values.md). `merging.md` now says that state also depends on which changes are held. |
| 11 | A history "of any length" was refused past 100,000 bundles in 128 MB | Fixed here; see below. The document that stays too large once shrunk is K14. |
| 19 | An undo is as if the edit had never been made, but crossed ones waited for their author | [Corrections](bugs/k27-crossed-undos.md) make it so. Until one arrives, a conflict offers that value. An old undo without a mark cannot be told from an edit. |

To list a history in the one order that all devices agree on, the reader must know every change that waits for another. It kept 320
bytes for each bundle in the heap. Past an eighth of the heap, `WaitingRuns` now keeps them in a temporary file, which holds only ids.
The order of arrival would have needed no memory, but differs between devices. A history with about 160,000 changes side by side is
still refused in 128 MB. I saw `TinyHeapTest.aHistoryOfMoreBundlesThanTheHeapCanTrackIsListed` fail without the fix. `CausalOrderTest`
compares the order with and without the file, on random histories.

## It always did, and a page was wrong

| # | The page said | What is true, and now said |
| --: | --- | --- |
| 3 | The cluster refuses a removed device's courier | It takes the work, which is held. `SyncFilesTest.aRemovedDevicesFileIsTakenAndItsWorkIsHeld` shows it. |
| 9 | A change is encrypted under the epoch's key | Under a key that is derived from that for one document. So an exported history opens no other. |
| 14 | A device's store is one file | Large bodies have files of their own, which are open only while in use. |
| 17 | "Up to date" covers only what was there at the start | Nothing that is sealed may wait for an ack either. An edit that another thread makes as the sync ends can be in no promise. |
| 18 | A deleted document's conflicts are listed, or at most one | Both: it has at most one, and that is listed. Nothing was changed. |

## No product could keep it

| # | The stronger statement | Why not |
| --: | --- | --- |
| 1 | P1 and P4 hold against the host | A device hears of others' work only from servers. Two dishonest replicas that withhold it, or a cluster that was restored without it, look exactly like a cluster that never got it. `promises.md` has the assumptions. |
| 2 | A revoked device's unsent work has no effect anywhere, and all its saved work stays | A device that has not heard cannot act on it, and what the cluster had before cannot be told from honest work. An administrator at sea cannot know what was saved, so her removal holds what she has not seen, which loses nothing. The opening of `revocation.md` now says for whom it holds. See [K6](bugs/k6-revoked-edits-through-a-shipmate.md) for the part that can be fixed. |
| 5 | Every loss is found out | A [freed space's](bugs/k51-loss-of-a-freed-space.md) now is. A snapshot is a cache, and is not looked for. Replicas that disagree on incarnations form no quorum, so their lack of an item proves nothing, and the device just uploads it again. |
| 10 | A restarted process votes "at once" | It must not while a lease that it gave may run, nor before a peer has told it of any newer incarnation. All pages now say so, or link to `protocol.md`. |
| 12 | Syncs need no voter | If a replica dies during a move, the others cannot know alone whether the move was finished or called off. See [K49](bugs/k49-dead-stayer-stops-a-moving-partition.md). |
| 13 | Opening takes the same time whatever a device holds | Rights cannot be judged without the grants. A change of passphrase or a freeing that was cut off has left data that should be gone, and must be finished first. The Javadoc now says that no document is read otherwise. |
| 15 | No device keeps the recovery key, and its file is locked | A founder of 0.1.0, or of the call that names no file, has the only copy, which cannot be deleted unasked. A keystore's key would be lost with the device, so it cannot lock the file. `recovery export` could use the passphrase, but never promised to, and files are used today without one. |

## Fixed as bugs of their own

| # | What was taken back | Where |
| --: | --- | --- |
| 4 | A removed device's edit can show, with a warning, while the bundles that the removal names are missing | [K25](bugs/k25-edits-before-the-kept-bundles-arrive.md) |
| 7 | A "saved" edit can be unreadable if its key's sheets were left out and every holder is lost | [K23](bugs/k23-epoch-acked-without-its-sheets.md) |

## Kept as it was, on purpose

Number 16: `export` exited with 1 "if it had to leave any out", but with 0 beside held edits and the losing values of conflicts. It
could exit with 1. But an export is of present values, and those are not among them, any more than the history is. And
[held work cannot be dismissed](hidden-edits.md), so every later export of such a space would fail, and hide real failures. It
warns of both. `commands.md` now says that 1 means something could not be read.

## The list for 0.4.0

Another reader listed 35 more: 16 on servers and 19 in the guides. The finds are that reader's. Most were a summary that left out a condition
which the detailed page gives, and the summary now has it or links to it. These were judged by the pages and the code, not by new runs.

Those where the product is the weaker side are bugs, and keep the stronger words: a revoked device that is served (keys-1, capstan-2), and the
remedy for a node that was taken over (K36). The README says which of them are still open.

Two stand as they were. "A loss is found out" is silent on losses while replicas disagree on their incarnations, when the device uploads
again without a warning. "Text never waits for photos" is silent on the limit of three overtaken rounds.
