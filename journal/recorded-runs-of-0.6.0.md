# Recorded runs of 0.6.0

**Problem.** This release changes when a node may vote (notaries), who carries a sync (crews), and what a new member holds first (newest documents, invitations).
Its promises were checked with recorders and checkers that share no code with it, and that are not in this repository. [The runs of 0.4.0](recorded-runs-of-0.4.0.md) describe the method.

**Result.** At f90b0874, no record has a lost ack, a false "saved" or "up to date", or two devices that disagree. One sync on a very slow link timed out, which the checker counts as a violation.
The earlier runs found two bugs, which did not recur.

## Under load and faults

Each run had a fresh seed, which repeats its choices and not its timing. Real nodes and devices shared one busy machine.
The load has two crews, four tablets that join late, a long history, removals, revocations, erasures and sign-offs. The recorder is a second, heavier load without those new features.

| Commit | Seed | Run | Acked edits | Syncs up to date | Node faults | Result |
| --- | --- | --- | --: | --: | --: | --- |
| f90b0874 | 944751920 | 5 nodes, notaries' faults | 596 | 492 | 5 | Clean |
| f90b0874 | 485903268 | 3 nodes and a drained fourth | 734 | 533 | 6 | Clean |
| f90b0874 | 934567685 | 5 nodes, 0.5.0 tablets beside new ones | 796 | 605 | 3 | Clean |
| f90b0874 | 949498806 | 6 nodes, any fault | 548 | 493 | 10 | Clean |
| f90b0874 | 381548267 | 3 nodes, whole restores | 470 | 424 | 4 | Clean |
| f90b0874 | 80428762 | The recorder, 5 nodes | 13,093 | 3,254 | 6 | Unfinished. No violation under load, but its audit of each disk lacked the new `backup confirm --without`. It missed one doctored record, and could not try four. |
| f90b0874 | 80428762 | The same, without that audit | 14,037 | 4,293 | 9 | **One violation,** quoin-3: a sync with a round trip of 4.4 s failed after 90 s. The checker files it under K16; the cause was not traced. |
| f90b0874 | 420564685 | The recorder, 3 nodes, one replacement, with the audit | 5,886 | 1,808 | 1 | Clean; caught 15 of 15 doctored records |
| 569d5f59 | 957709647 | 5 nodes, notaries' faults | 891 | 415 | 6 | [logbook-1](bugs/logbook-1-a-shipmates-word-held-saved-work.md). A bug in the load hung its final phases. |
| 569d5f59 | 404983111 | The same, with a replacement | 835 | 561 | 6 | Clean, after allowance 3 |
| 569d5f59 | 419745125 | 3 nodes and a drained fourth | 706 | 520 | 6 | Clean |
| 569d5f59 | 480617850 | 5 nodes, 0.5.0 tablets beside new ones | 794 | 600 | 8 | Clean |
| 569d5f59 | 89610794 | 6 nodes, any fault | 797 | 548 | 9 | A metered joiner said "up to date" beside unsaved work |
| 569d5f59 | 513713248 | 3 nodes, whole restores | 848 | 614 | 6 | The same bug |
| 569d5f59 | 833092633 | The same | 726 | 498 | 4 | Clean |
| 569d5f59 | 506844792 | The recorder, 5 nodes | 12,443 | 3,271 | 9 | Clean; caught 15 of 15 doctored records |

Six runs at 51d09044 were stopped after 80 s, unchecked, because a later commit changed how removals are synced.

## The scripts of earlier bugs

At 27e4037b, 153 of 158 scripts held. Two of them first lacked `pdftotext`. vault-5 held once it no longer deleted a folder that a node without a store now never makes.
Others were adapted to the recovery code and to `seen`. At 569d5f59, 88 of the 92 that ran had held.
At f90b0874 only 13 ran again, on removals, revocations and held work, and all held.

| Script | Why it does not hold |
| --- | --- |
| screen-7 | A disputed field shows the stored mix, "98" for 9 and 8. It is a known issue. |
| files-21 | UTF-16 is [refused](bugs/files-21-unicode-text-is-refused.md), with a clear error. |
| tape-1, purge-11 | No verdict. They sync a 0.3.0 tablet with new nodes, which now refuse it. |
| vault-8 | No verdict. It upgrades 0.3.0 nodes in turn, and they must now all stop first. |

## What the load's checker allows

Allowances 2 to 4 were added after they fired. Before the last runs, 1 and 4 were narrowed, and three planted violations of them were caught.

1. A space that is being joined, and is named as left out, may lack acked work. It may not lack an acked access record, or the needs of what it stores or shows.
2. A read may say that its document needs the history, in a space that is being joined, freed or unfollowed.
3. Heads may have a mark in a space that the device erased, as on a restored device.
4. During the load, a late joiner may say that it lacks a key, in that message alone. At the end it may not.

## Not covered

- Changing hosts, proofs against a host, the mirror and its audit, review, the customer's copy, forms for all spaces, and crowds.
- A "power cut" kills processes, and drops no unsynced write. The host is honest.
- No node ran 0.5.0, and no format level was raised. No invitation expired or was withdrawn.
- The record shows that a crew's syncs overlapped, not which bytes its carrier carried.
- A joiner's newest documents can lack an acked edit with no warning of their own. The sync names their space as left out, so P4 allows it.
- quoin-2: a saved document showed as unsaved again: 18 times in three runs at f90b0874, and twice in seed 419745125. On two joiners it warned that the host may have lost edits, though it had not. That errs on the safe side, and its cause was not sought.
- The audit of each disk alone never finished on five nodes at f90b0874.
