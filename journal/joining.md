# Joining a ship with a long history

Crews change every voyage, and a new tablet took a space's whole log, oldest first. In a study that the project was given, not our own, today's report showed
after 2 minutes at year 1 by satellite, and an estimated 30 at year 15. `fetch` was quick, but needed the name, and its result could not be edited.

## What assumed a whole space

This list was made before building. The last column is what was done.

| Place | It assumed | Now |
| --- | --- | --- |
| The log | Each item follows its needs. Shipmates, files, uploads, salvage and 0.5.0 all read it so. | Unchanged. What comes early lies beside it. |
| A bundle's needs | Its author's previous bundle, of whatever document. So no document is closed under needs. | Not demanded beside the log |
| An edit | Its sources are in the log. A missing one is marked damaged. | It leaves out sources that are saved. |
| Removals and held work | The bundles that a removal keeps are traced back from its heads. | Its digest decides. Without one, or with an open case, the document is not shown, and says so. |
| Making a removal, withdrawal or erasure; imports | The space is not behind. | Still refused. A removal first asks for the history, on any link. |
| Erasure | Every copy of a change is in the log. | The bundles beside it are redacted or deleted in the same step. |
| Freeing, and erasing a space | `PrivateRow` names all rows. | Four more kinds |
| Salvage | The same | A lost row is fetched again when its document is read. |
| Local snapshots | A position in the log says what they cover. | None is read or written of such a document. |
| Published snapshots | The log has the document's history. | No audit or publishing until it has |
| Shipmates and files | They read the log. | They get the tablet's own work at once, and what came ahead once its needs are in the log. |
| Healing a host's loss | Cursors cover all that is held, and it can be uploaded. | Own work stays in the outbox. Of the rest a loss is told, and healed once its needs are here. |
| Indexes and the feed | A document changes only by the log or a preview. | The view has a digest of each that came ahead. |
| Statuses | What came from one replica is unsaved work. | A history on its way is not counted. |
| Sign-off | A withdrawal's kept bundles can be traced; the forms are here. | `unknown`, with a warning; the forms always come ahead. |
| Creating a name | No document of that name is missing. | The replicas list the documents' ids. One that is listed and absent is refused, and fetched. |

`Documents.holding` is the one answer to "what do I hold in full?": whole, awaited, undecided, from a snapshot, or unknown. Edits, histories and warnings all ask it.
It replaced the read-only copy of a fetched short document. `Coverage.isBehind` remains the same question about a space.

## Where early bundles go

| Option | Verdict |
| --- | --- |
| In the log with holes, put in order later by `LogOrder` | Rewrites all 900,000 positions in one batch, and drops every index. Until then no shipmate can read the log. |
| A second log, swapped in when whole | Every observer of arrivals misses the history, and shipmates and files need a second target. |
| Beside the log, the device's own bundles too | Keeps every rule, but needs a second outbox, with its own receipts, statuses, files, salvage and erasure. |
| **Beside the log; own bundles in it, without the sources that are not** | Chosen. The device's own work takes every path that it always did. |
| A catalogue that writers publish | Not needed: replicas see documents' ids and their order. |

Only the chosen one was built. The others were judged from the code.

The choice changes a rule of the design, that a header names the bundles of its changes' dependencies. That rule makes an ack cover all that is needed to use the bundle.
A source that both replicas of a signed quorum have listed is saved already, so the ack covers as much without it. Only such bundles come ahead, and the simulation checks at each such ack that
every dependency has two fsyncs. Merging has always had to bear headers that leave sources out, so 0.5.0 shows the same.

What is lost is outside P1: if the host goes back to a backup, it acks the edit again without its source, and the edit waits on other devices until a whole one has synced.
The joining tablet warns, and calls the document unsaved meanwhile.

A digest has 8 bytes of each id. A removed author who ground a collision could have a held edit show on a joining tablet, until the history comes.

## Finding out that a history is long

A first answer streams up to 2.75 MiB of the oldest items, and a second link beside it gets only half of a satellite link. So the first ask names the longest backlog that the device will take,
and a replica with more lists nothing. A short space costs four bytes and no round trip. A node of 0.5.0 ignores the field.

Bundles that came ahead are not downloaded again: the log takes them from beside it.

## The first list

The index of a space is built by reading each document: 12 s at year 5, against 46 s of download on one thread.

| Option | Verdict |
| --- | --- |
| Index at the end of the sync | Only moves the wait, and blocks every list meanwhile. |
| List only whole documents until all has come | A tablet that sails with 90% of the history could read none of it. |
| Index as it comes, and no more | Wrong guess. The log is unsaved until a second replica has listed it, so at the end every status changes and all is read again. |
| Prove the log saved as it comes | Signed pages from a second replica cost 9% more bytes, and another kind of pull. |
| **Index as it comes, and note the status that each document will have** | Chosen. The notes are in memory, for 16,384 documents. After a restart the earlier ones are read again. |

While a space is joining, the search for held bundles and the approvers' version ignore which kept bundles have come. Otherwise each of a ship's hundreds of removals would start them again.

## Figures

Three nodes, and the study's history: 60,000 one-change bundles and 12 crew changes a year, written by 0.5.0. Links are simulated, without loss. The tablet lists the documents and opens none by name.
These are single runs on four cores that other work was also using, so the times at 100 Mbit/s are high.

| Today's report can be read and edited after | Year 1 | Year 5 | Year 15 |
| --- | --: | --: | --: |
| 2 Mbit/s, 600 ms | 8.0 s | 10.7 s, 0.7 MB | 15.2 s, 1.7 MB |
| The last two voyages' 40 reports | 29 s | 35 s | 40 s |
| 100 Mbit/s, 60 ms | 1.0 s | 3.1 s | 5.3 s |
| The last two voyages | 3.0 s | 7.8 s | 10.9 s |

| The whole download, alternately | Oldest first | Joining |
| --- | --: | --: |
| Year 1 by satellite | 145 s, 22.8 MB | 159 s, 24.0 MB |
| Year 5 over loopback | 94, 104, 102 s | 85, 127, 122 s |
| Its processor time | 98, 81, 90 s | 111, 110, 102 s |
| Then the first list | 22, 21, 23 s | 0.01 s |

At year 15 the first list took 0.02 s. "Oldest first" is the same build with joining switched off. Where the processor is the limit, indexing costs about a fifth more; without it, joining took 46 s of the sync's thread, like the study's 42.

What stands in the way:

- **The access records still grow with age,** and they must all come first. The study's crews write nothing, so its removals have no digests. Real ones are measured below.
- **Only 48 documents come newest first.** Taking all so would list each bundle twice more, and every view of the space looks at each document beside the log.
- **Signatures are checked on two threads,** and are two thirds of the download's time. More threads would pay for the index.
- **A history from a shipmate is not indexed as it comes.** Its first list still waits.

## With crews that write

The same history, but each voyage's four new tablets write its 5,000 bundles and are removed a voyage later. Each removal then has a digest of 10 KB. These are single runs on busy cores.

| By satellite | Year 1, two runs | Year 2 | Year 15, made up |
| --- | --: | --: | --: |
| Today's report can be edited after | 11 s, 14 s | 14 s | 53 s |
| Bytes both ways by then | 1.0 MB, 1.4 MB | 1.6 MB | 10.9 MB |

Building fifteen such years would have taken hours. That column is the study's history with 720 notes of a digest's size, so it has their bytes but not the work of reading them.
**The 2 MB are missed from about year 3, and by interpolation the 30 s from about year 7.**

| Option | Verdict |
| --- | --- |
| Skip old digests | A removal needs its note, and the log keeps its order. |
| Code the sorted ids more tightly | Saves 14%. |
| Shorter ids | A leaver could grind a collision. |
| Put a digest in a part, fetched only for the authors of the documents at hand | [Built, and taken out again.](#digests-as-they-are-needed) |

Such a history also showed two costs that the study's hides, since its removals await no bundles:

- Every arrival, even the tablet's own edit, had all removals looked at again and all digests parsed. Now only an awaited head does, and a digest is parsed when asked. Stack samples found it; its gain was not measured alone.
- Every head that the history brought had the index read all 48 documents again, under the lock.

| 29 voyages over loopback | Download | First list |
| --- | --: | --: |
| Oldest first | 26 s, 23 s | 13 s, 10 s |
| Joining, with the first mended | 70 s, 73 s | 0.00 s |
| With both, one run | 41 s | 0.00 s |

**So where the processor is the limit, the download takes 1.7 times as long, and not the 1.2 that was required.** With the first list it is 1.15 times. The bytes are 1.03 times.
The sync's thread works for only 19 of the 41 s. We take the rest to be its wait for the index, which holds the lock.

## Digests as they are needed

**This met the goal, and is not in the release.** It is commits c5071477f and f53d839f7. A tester found three faults within twelve minutes, with one cause: a joiner holds a removal without its digest, and passes it on that way.

| Name | Seen |
| --- | --- |
| pintle-2 | A whole tablet that heard of a removal from a joiner showed and exported a forked edit, and said that nothing was held. |
| pintle-1 | A joiner that heard of it from another could no longer open a report that it was editing. |
| pintle-3 | A joiner healed a restore with the bare removal, and nobody supplied the digest again. |

The format would have been permanent, and the 16 failed storms below were never traced. The next try needs one rule: a removal goes to nobody without its digest, unless the receiver can fetch that. The rest of this section describes those commits.

At year 15, with four removals in each of 180 voyages, the records were:

| Records | Count | With notes | With parts |
| --- | --: | --: | --: |
| Digests, in notes | 712 | 7,334 KB | none |
| Removals | 716 | 190 KB | 213 KB |
| Grants | 181 | 176 KB | 176 KB |
| New keys | 179 | 160 KB | 160 KB |

From format level 0.6 the digest is a part of the removal itself. We had feared a new stored format, but records already have parts, for sheets of keys: replicas keep them, and uploads, files, shipmates and freeing carry them.
A device takes the digest with the removal, as it took the note, except in its first read of a long history. Then it fetches those of its documents' writers, in one more round trip, and the rest beside the log.

We thought that no node need change, until a random seed showed a removed tablet without its own removal's digest: it was served records, but no parts. It now gets those of the records that it may read.
Before that, 16 storms failed P1 with a removal that was acked without its part. We did not trace them, and take it that the removed tablet had passed it on; all pass now.
Replicas still take another device's record without its parts, so one that is healed by a joiner that lacks its digest stays without.
A shipmate that is still on 0.5.0 refuses them, so from level 0.6 it may fail to tell a tablet of its removal.

Whether a bundle is held is decided as before. A digest that is lacking counts as none, so the document does not show, and the next sync asks again.

| Option | Verdict |
| --- | --- |
| A note whose text is a part | 712 more records to list and check, about 300 KB. |
| Only a hash in the removal, and a replica works the list out | Nothing to store. But at sea a shipmate could no longer tell a fork from kept work, which is what digests are for. |
| **A part of the removal** | Chosen |

Three real nodes, and a simulated link of 2 Mbit/s and 600 ms; three runs each, alternately, on busy cores. The records are real, with 3,600 reports' names. In the first 178 voyages the removals list 1,250 made-up ids each,
and the bundles are left out. The last two crews wrote their 10,000 bundles, and one was removed.

| Year 15, by satellite | With notes | With parts |
| --- | --: | --: |
| Today's report can be edited after | 41.3, 41.2, 41.5 s | 9.3, 11.7, 9.4 s |
| Bytes both ways by then | 8.6, 8.6, 8.6 MB | 0.8, 1.2, 0.8 MB |
| The former crew's last report | 49.7, 49.6, 49.6 s | 21.1, 20.1, 21.1 s |
| All 48 newest | 70 s | 41 s |

The limits: removals that were made below level 0.6 keep their notes, at 0.5 MB a year. And a joiner that a shipmate makes whole lacks the old digests for good. It needs none, but a newcomer who takes the space from it
warns of former members' edits until their removals' heads have come.

### Where the download's time goes

**The whole download still misses its 1.2 times, where the processor is the limit.** With real crews over loopback, two runs each:

| | Oldest first, then its first list | Joining, then its first list | Bytes |
| --- | --: | --: | --: |
| 12 voyages | 6.2, 6.6 s + 3.9, 4.1 s | 15.0, 15.2 s + 0.4, 0.2 s | 1.08 times |
| 16 voyages | 8.5, 9.1 s + 4.7, 4.0 s | 16.1, 18.4 s + 0.4, 0.4 s | 1.06 times |

That is 2.0 to 2.4 times, or 1.3 to 1.5 with the list. The 48 documents are a larger share of these short histories than of the 29 voyages above. Of 278 samples of the sync's thread, at 12 voyages:

| Samples | Spent on |
| --: | --- |
| 99 | Waiting for the index. That reads documents for 47, searches for held bundles for 26, and works out removals again for 13. |
| 37 | Taking bundles from beside the log: looking each up, and checking signatures a second time |
| 13 | Checking them the first time |
| 129 | What any download does |

Reading each document once is alone over a third of a plain download, and the store has one lock. So no trimming reaches 1.2: the index must read outside the lock, from a second connection, or the first list must wait again. Neither was built.

## What the tests found

- `JoinPropertyTest` showed a withdrawn approver's sign-off as not counting, where a whole device counts it. Only the log can tell, so the document now warns.
- Joining in a third of the storms moved their seeds, and two met older faults: [a chunk without its index](bugs/stray-trailing-chunks.md), and [a false warning](bugs/stale-answer-lost-attachment.md).
- Two storms crashed where a document's bundles had to come from the second replica: the nodes were a lazy stream over a list that shrank.
- A removal that names every bundle has no digest. Its author's bundles then counted as held, with a warning, and a later edit showed without them. Counting them as kept would be as much of a guess, so the document is not shown.

[Six later faults](bugs/taffrail2-partial-spaces.md), and [six more](bugs/keel-last-copies-beside-the-log.md), have notes of their own. Before those, a tester who wrote none of it found four more within twenty minutes. All were places that the list above has, with a row that was too kind:

| Found | Cause | Now |
| --- | --- | --- |
| After a restore, freeing deleted the only copy of a report, and `status` said that all was saved | Only the document's status asked whether it was lost. | It counts as unsaved, and freeing is refused. |
| A shipmate with an older copy took an edit, did not show it, and said nothing | A change that waits gave no warning: only hostile ones did wait. | It warns. What came ahead is passed on from the next meeting. |
| Made whole by such a shipmate, an admin's removal held work that was on her screen | "Whole" spoke only of the log. | Those bundles enter the log, or the removal is refused. |
| `space held`, `admit` and `feed` were short in silence | They read the log. | They warn, and an admission is refused. |
