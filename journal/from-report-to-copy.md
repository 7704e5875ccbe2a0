# From last year's report to the customer's copy

## The problem

A study that the project was given, not our own, took a tanker survey through its whole life. A roster's 200 new ships had no forms or approvers. Copying last year's JSON gave 204 problems with photos.
A reviewer's comment was a stray key, which reached the customer. A third of the survey was issued as 706 MB, and could not be signed before 530 MB had been downloaded.

## What assumed that these did not exist

| New | Place | It assumed | Now |
| --- | --- | --- | --- |
| A note | Undo, going back, deletion's conflicts | A change edits the value, or is a seal | It is a mark like a seal, so undo passes over it. A deletion hides it with no conflict. |
| | Snapshots; 0.5.0 | One flag says that marks are worth reading | A second flag, which needs level 0.6 |
| | Catalogs | Four built-in indexes, numbered first | A term of its own, only for reports in review, so no catalog is rebuilt |
| | Removal, salvage | | A held note does not show. A lost one is spelled out. |
| A second seal | The public file, `--sign-off` | One seal for each sign-off | Both are upheld, and either names it. |
| `$source` | The form's check, other keys, the page | `$form` is the only key of ours | Both are. |
| An approver in a roster | Invitations, new spaces, notices | A role is a grant | Each appoints or reports too. |

## Forms for all spaces

| Option | Outcome |
| --- | --- |
| One shared space that every tablet follows | On paper. It is a notice board, the worst load that we have, and a ship could not be synced or passed on as a file by itself. |
| The directory's own `forms` document | Nearly built: it would have reused everything. But witnessing and proofs skip the directory since it "has no bundles to hold", so a stolen administrator's form would have stood. |
| **Facts in the directory, copied into each space** | Chosen. They fall with their author, as a roster's entries do. Each space stores its own copy. |

No sync mends a space that was created apart from a publication. That would read every space's forms at each sync, and two administrators would both copy them. The command can be run again.

A roster states the whole position, which would have withdrawn every approver of a firm that appoints by hand, with their sign-offs at sea. So it states approvers only once it names one.
We had guessed that a demotion from admin to writer ends an earlier appointment. The random test of rosters found in its third seed that it does not.

## Review

| Where notes live | Outcome |
| --- | --- |
| In the value | A comment would be an amendment, and `put` would delete it. |
| In a second document | The list would need one document's state from another, and erasure would need both. |
| **Marks in the report's changes** | Chosen, as for seals. Reading them costs the history, in reports that have any. |

The state was first to be a counter of rounds. But of two returns that are made apart, a submission would then answer the one that its author never saw. Each submission lists the returns that were on the screen instead.

## The copy

| To leave fields out | Outcome |
| --- | --- |
| A salted hash for each field, and a proof | On paper. The file would show where hidden fields are, and their headings would be in the schema. |
| A second digest in the one seal | The seal's other digests would let a customer try "high" and "low" against an internal field. |
| **A second seal over just what is shown** | Chosen. It costs one signature, and the verifier is the same. |

| To sign without originals | Outcome |
| --- | --- |
| A hash of the plaintext in each attachment's reference | A new format, which no photo that is already stored would have |
| **Seal a hash of the reference, and put the references beside the originals** | Chosen. Chunks are encrypted by number, so the verifier encrypts a file again and compares the roots. The mailed file has no key. |

The verifier takes the unpacked folder. A ZIP file has two lists of its entries, and a check of one says nothing of what another program shows.

An approver may go without an original only if it is saved. Otherwise a report could be signed whose photos were on one tablet.

A photo in an internal column stays attached when its row is removed, and is then named by nothing. So a form with internal photos discloses only those that a shown field names.

Small reports are still issued whole, so nothing changes for a firm that uses none of this.
