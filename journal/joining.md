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
| Removals and held work | The bundles that a removal keeps are traced back from its heads. | Its digest decides. Without one, or with an open case, the document is read-only, and says so. |
| Making a removal, withdrawal or erasure; imports | The space is not behind. | Still refused. A removal first asks for the history, on any link. |
| Erasure | Every copy of a change is in the log. | The bundles beside it are redacted or deleted in the same step. |
| Freeing, and erasing a space | `PrivateRow` names all rows. | Four more kinds |
| Salvage | The same | A lost row is fetched again when its document is read. |
| Local snapshots | A position in the log says what they cover. | None is read or written of such a document. |
| Published snapshots | The log has the document's history. | No audit or publishing until it has |
| Shipmates and files | They read the log. | Unchanged. They get the tablet's own work, and nothing that came ahead. |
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

None but the last two was built or timed; the first three were judged from the code.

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

## What the tests found

- `JoinPropertyTest` showed a withdrawn approver's sign-off as not counting, where a whole device counts it. Only the log can tell, so the document now warns.
- Joining in a third of the storms moved their seeds, and one met an older fault: [a chunk without its index](bugs/stray-trailing-chunks.md).
