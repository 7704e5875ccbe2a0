# purge-8: a restored tablet brings erased changes back

Status: fixed from format level 0.6.

**Found** by the tester of erasure. A tablet restored from before its sync seals an erased change into a new bundle. Stores held it until an admin confirmed the follow-up, and a new member could inspect it meanwhile.

**Cause.** An erasure lists bundles, and a store took a hash in place of a change only in a listed bundle.

| Option | Verdict |
| --- | --- |
| Have the tablet read before it seals | Built, and not landed. It learnt of the erasure, and its next sync still sealed the change, since unsent work on an erased document is kept. It also fails at sea, where a meeting or a file seals. |
| Have `inspect` hide such changes | The bytes would still be there, for any member to decrypt. |
| Redact any bundle whose digest an erasure lists | It fits only if exactly the same changes are sealed again. A copy from between two edits has fewer. |
| Let the listed bundle be the proof | The new bundle does not need it, so a reader may not have it yet. It cannot be fetched early, as an erasure can, since it has needs of its own. |
| Have the erasure list every change's id | The simplest check, and it would work even if the listed bundle were lost. But every member reads those records with the grants: 320 MB for 5,000 reports of 2,000 changes. It would not cover earlier erasures. |
| **Cite the ids behind the listed digest in the new bundle** | Any store checks that alone. It costs 33 bytes for each erased change of the listed bundle, and only in a bundle that was sealed again. |

A host gains nothing: a citation counts only if it hashes to a digest that the recovery key signed, and it binds each id to its document.
Citations have 384 KiB of their own. With one shared limit they could have left no room for the follow-up that takes the rest.

## Finding the pairs

The listed bundle, the new one, the erasure and the Level record come in any order, and a bundle that arrives redacted is not indexed under what it lost.

| Option | Verdict, by reading |
| --- | --- |
| A row for each erased change, or for each document of each redacted bundle | Stores of 0.5.0 lack them, and a salvage would have to rebuild them. |
| A search for each late bundle | While the many records of a large erasure arrive, most bundles look late, so it is quadratic. |
| **Queue the erased document whenever one of the four comes** | `ResealSweep` reads what is left of it, which is nearly always nothing. Only otherwise does it read the bundles that its erasures list, once for all that is left. |

A document with held edits thus costs that reading again whenever more of it comes. This was not timed.

## The level

0.5.0 cannot store the new kind, and nodes, which redact by themselves, do not know the level. A new tag for the erasure would have told them. But it would not cover earlier erasures, and a tablet on 0.5.0 would
have kept the whole document. So stores go by the space's Level record. A raise puts one in every space, and in an organization that began at 0.6, a space now gets one with its first erasure.

## What is left

These wait for the follow-up, as before:

- All of it at level 0.5, since no store of 0.5.0 would take the result. The raise sweeps up what has gathered.
- A change whose listed bundle is lost from every store.
- A bundle from before 0.4.0 that names parts. The follow-up finds those only by reading its changes.

**Tests.** Four in `ErasureStoriesTest`, one of them with six lies by a host, and one in `FormatLevelStoriesTest`. The simulation's seeds from 350,000,000 restore tablets to copies with unsealed memos,
and search the disks before any follow-up. Without the fix, the sweep stopped at its fifth failure, in 38 seeds. On all erasure seeds the ledger now also checks, by itself, that no stored bundle lacks a live change.
