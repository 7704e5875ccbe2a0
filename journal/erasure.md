# Erasing a document from a set that only grows

## The problem

A member who was added after `doc delete` could read the whole report. All else rests on a set of signed items that only grows: what one store deletes,
another brings back, and a device that misses it warns of a loss. [Reclaiming](reclaiming.md) could delete parts because they are outside that set. Changes are
inside it, and one bundle holds changes to some 27 documents under one signature.

Only the chosen row of each table was built. The others were argued, and have no numbers.

## What goes

| Option | Verdict |
| --- | --- |
| A key for each document, which is destroyed | Documents' keys derive from the epoch's, which every member keeps. It would not cover what is stored already, nor give room back. |
| Delete whole bundles, and sign their other changes again | Another device would sign an inspector's work, and every receipt and cursor would break. |
| **Keep each item's id and place, and replace its body** | No log, tree, cursor or receipt changes, so no sync can tell. A change leaves its 32-byte id, which is more than a keystroke took. |

A redacted bundle could have been a flag in the bundle parser, which every upload runs. It has a codec of its own instead, which hands the remaining changes to the unchanged parser.

## What the erasure lists

The first idea was to list documents, or pairs of a bundle and a document. Both are unsound. A change's id is a hash over its document and its ciphertext, so
without the ciphertext nobody can check which document it was of. A host could drop a live change and label its id with the erased document.
So the erasure has, for each bundle, a digest of the ids that go. Listing each id would cost 32 bytes a change in records that every member loads; the digest costs 65 a bundle.

The device that holds the recovery key makes that list from its own store. A request names only documents, or a thief could ask for one report and list another's hashes.

## Getting the proof to a reader in time

The erasure comes after what it empties, in every log.

| Option | Verdict |
| --- | --- |
| Each redacted bundle carries the signature and a Merkle path | No ordering at all, but about 400 bytes for each document in each bundle. Erasing text would make stores grow. |
| Read all access records first | A second pull inside the first, or one round trip for each link of the records' chain. |
| Take the item as damaged until the erasure comes | Every new member's first round would fail. |
| **The recovery key signs the record itself, and it needs only the founding record** | The reader fetches it by id, 15 in one request. No removal, dispute or restore can take its effect away, since it rests on no grant. |

## Attachments

Any writer can sign a header that names another document's chunks, and snapshots share sections. So a part goes only once a pass over the log has found no other item
that needs it. Deleting every unneeded part in that pass would also have taken broken uploads. But it would cut off each live upload in the space, and a courier who replays
an old file could then starve itself. Those chunks stay the scrub's. Their key was in the erased change.

We first took an erased header's parts from the header. A replica that has the chunks and only ever gets the tombstone would have kept them, so the erasure lists the top parts too.
A node keeps an index part, which has only ids, so that it can find chunks that are still on their way.

## Getting the bytes out of the files

A node rewrote a segment only once a twentieth of it was dead, so one erased report would have stayed for ever.

| Option | Verdict |
| --- | --- |
| Overwrite the body in place | Backups are hard links to segments, and are named by their checksums. |
| Remember which segments an erasure touched | It misses copies that were deleted earlier: superseded snapshots, mended bodies and partitions that have left. |
| No threshold at all | Every cluster would rewrite segments after each scrub, whether it erases or not. |
| **After an erasure, rewrite every segment with any dead body** | One flag. A segment without one costs a read of its first or last bytes. |

On a device the catalogs are dropped whole. Deleting a document's entries would leave its words as keys in the tree's inner pages, and its name in the feed.

## What the simulation found

The simulated disks count a redacted item as the whole one, so all the checks of P1 to P4 run unchanged over the bundles that the memos share with the checked documents.
The scrub is off, since it would hide a missed part.

- 82 of the first 200 seeds: a replica that was sent a tombstone took it for a header when it charged the quota.
- Two seeds of the next 200 (300000146 and 300000163): a node had chunks of a large photo without their index part, and so no way to find them. Listing every chunk would put
  1.5 KB for each photo into every member's records. We left those to the scrub, said so in the guide, and the search now leaves them out.
- With buckets, seed 400000203 of 400: a replica that had one part of a pack hot again wrote a pack of just that part, and left the partition. No other replica could name it.
  Only whole packs are written now.
- Chunks that followed a listing were stored after another sync had carried out their erasure, and then nothing led to them. The reader now passes over all that is under an erased top part.

Four faults are planted. The first seed catches three, and `erased-item-is-taken-again` takes 86 seeds. A reader that never fetches an erasure early passes 100 seeds,
since its next round succeeds; `ErasureApiTest` catches that.

`chaos --extras` erases under its faults, and then searches the devices' stores, the nodes' files and the buckets. By hand, devices of 0.3.0 stopped at an erasure, asked for an upgrade,
and carried it out after one, with their unsent edits saved. [The manual](measurements/timings.md#erasure) has the timings.

## What is left

- No list says which devices have heard of an erasure.
- The erasures of a space are loaded with its grants, so their cost grows with all that was ever erased there.

## Four unsafe defaults

**An administrator's tablet could destroy another's unsent work.** Version 0.3.0 documented that `org revoke --erase --force` wipes every space, and that shipmates' copies go even without `--force`.
So a thief could revoke a whole fleet at sea, and each tablet would wipe weeks of work as it reached port.

| Option | Verdict |
| --- | --- |
| Remove `--force` | A stolen tablet with one unsent edit could then never be wiped. |
| Have nodes refuse an administrator's forced entry | An honest 0.3.0 administrator's revocation would be refused with it, and the host is not trusted to refuse. |
| **The tablet obeys `--force` only if the recovery key signed the entry** | It needs no new format, since the recovery key can already revoke. An administrator's forced entry counts as a plain `--erase`. |

A plain `--erase` now also spares a shipmate's unacked work, which reverses [rights-7](bugs/rights-7-carried-work-holds-off-an-erasure.md). Such a copy exists for the day that its author's tablet goes overboard.
The price is that more lost tablets keep a space, behind their key lock, until the recovery key repeats the order. Tablets before 0.4.0 behave as they did.

**`query A | erasure confirm B` erased B's documents of the same names.** Comparing each line's JSON with the document would miss bare names and equal reports. So every line now names its space.
That is one form in place of two. `query` keeps its released output, and has `--with-space`.

**The guide passed the plan's code to `confirm` unread,** and so confirmed anyone's request. It now names its document, and its test leaves a second request pending.

**In the library, an empty list meant all that is pending.** A retention job whose query found nothing would have planned and confirmed a thief's requests. It now throws, and what is pending has calls of its own.

## A space of 50,000 reports

This is one run of `timing/head-office erasure` at e180c33c, on four cores of a busy machine. The space has 1 GB.

| In wall milliseconds | One report | A tenth of them |
| --- | --: | --: |
| `plan` | 16 | 1,100 |
| `confirm` | 760 | 4,900 |
| The member's sync that brings it | 970 | 4,500 |
| The command `erasure confirm` | 3,100 | 9,200 |

The longest rewrite of a node's files took 830 ms, against 660 with 10,000 reports and 33 with 100.
A space with no erasure sends no more bytes or requests for the feature: each item costs a look at an empty set in memory.
