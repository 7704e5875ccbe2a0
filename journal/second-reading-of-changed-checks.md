# A second reading of the checks that 0.4.0 changed

A test that demanded an old rule had to be replaced by one as strict about loss and false values. Someone who wrote none of the changes read the
differences in tests, planted faults and `known-bugs/` from a32073fe to a65e65bd. Small changes that only follow a new name or signature were not all read.
Each doubt was settled by writing the stricter check and running it.

## Checks that had become weaker

| Check | What it would have let through | Now |
| --- | --- | --- |
| The judge of `AtSeaTest` | Any broken word in a chosen outcome or a confirmed version, even one that no screen had shown, or that had shown with no conflict. | It looks for broken words after every step, and a choice excuses only those that a device has shown. |
| The judge of `FiguresTest` | A keystroke that settled one text excused whatever it hid in the whole report. A removal from one copy of a row excused a loss in both. | The first excuses only its own text. The second needs a removal for each copy. The ten seeds for which the judge was eased run in every build. |
| hull-2 and hull-4 in `UndoCasesTest` | Further outcomes that nobody wrote. hull-4 had lost its control. | Both demand exactly their outcomes, and the control is back. |
| `TextConflictTest`, `WorkBesideUndoTest` | Any outcome with a line break in it; and in one story, any text with the right words. | The exact texts. |
| `UndoBesideOtherWorkTest` | Two empty lists of outcomes counted as equal. One story no longer checked the final value. | Both are checked. |
| `LargeImportTest` | Its section had shrunk from 300 rows to 30. | 300 rows. |
| `RocksUpkeepTest` | A copy that shuts out 0.2.0, since only a store of 0.3.0 was tried. | Both stores. |
| `QuotaTest` | A device's status that forgets a refused photo. | It must count one unsaved item. |
| `chaos`, the metered device | A missing acked photo, if the device itself did not call it saved. | It is judged by the recorded acks, like the others. |
| `fleet`, the check of photos | Nothing showed that it could fail. | `RunCheckTest` feeds it two false records. |

The product passes all of these but one seed. **AtSea's 5092531 was not the judge's mistake.** Its conflict offers `w1 w2w8`, which no screen ever showed. That is note-14,
which has [since been fixed](bugs/note-14-a-conflict-offers-a-mix.md), and the seed is in `AtSeaTest` again. The stricter judges passed 10,000 fresh AtSea stories from 9,000,000, and 5,000 of Figures from 79,000,000. The runs of 100,000 were not repeated.

Two first attempts were too strict. Excusing only choice 0 fails 6011342, where the chosen mix had been on its author's screen. Counting copies as the user who saw most of them did fails 72029445,
where each copy's note really was erased.

## Checks that are as strict as before

- **Undo.** `NoEditIsLostTest`, `UndoModelTest` and `RandomUndoTest` demand that an undo is exact, or writes nothing. One promise is knowingly gone: a value that an undo restored stays if its first author's edit is held later.
- **AtSea's 8015942** is no loss. Dismissing the offer and then undoing, one after the other, gives the same value with no conflict.
- **Revocation.** The stories that now keep saved work also demand that its unsaved twin is held. `MoveFaults.giveMap` prints a map as 0.3.0's `CharterFile` already did.
- **Restores.** `RestoredClusterTest`, `ProbationTest`, `RestoredNodesTest`, `MembershipTest` and `StoredFormatsTest` demand more waiting than before. `OperationsTest` asserts the same.
- **`Writer.editOnce`** is the old `edit`. The seeded runs use the new one, with its undos and sign-offs.
- **Attachments.** P4 no longer covers files that no document shows or that exceed a budget, as the manual says. The last reading of `chaos` and `fleet` still compares every byte.
- **`AdmissionTest`** and `BusyGatewayStoriesTest` lost only checks of scheduling rules that were deleted.

## Planted faults

Each changed patch plants the same fault as before. But most seeds now play out differently, so the seeds that `SimulationTest` pins may no longer tell the stories for which they were pinned.
Only 22 faults of the simulation were planted again, for a minute each on one core, which is a few dozen seeds. That caught 11. Two of the others were given longer:
`catch-up-from-one-peer` took 61 seeds, where it had taken 10, and `change-before-dependency` took 77, where it had taken 20. A whole run of `plant` is still owed.

## One try at each lane

These used the command and the local API, on real processes.

| Lane | Tried | Result |
| --- | --- | --- |
| Undo | Nine stories of undo beside going back, typing or deleting, with rows, sentences, moves and counters. Two people mend a double in opposite ways. | **count-1.** Both tablets show 5, and the merge is 2 with no conflict. An undo of an increment is a negative increment, and counts on top of a concurrent write. Neither fuzzer has counters. |
| Text | Nineteen pairs of edits at line ends, decimal points, repeated digits and in other scripts. | **note-13.** `Port fwd. WB tank is fit.` becomes `Stbd fwd. WB tank is holed.` with no conflict, since the abbreviation ends a sentence. |
| Restores | One restored, one empty and one stale node; restarted while they wait; restored again from backups made while waiting. | No false "up to date". After the confirmation, the acked edit came back from its author. |
| Revocation, saved in time | A courier saves a report and its photo, and a reader gets them by file. The administrator frees the space and revokes the author, the thief replaces both, and the cluster is restored. | The saved report and photo show everywhere, and the late ones are held. |
| documents-5, hull-8 | A fetched log of 10,501 changes meets a shipmate's older edit. Fetches, uploads and downloads go through connections that break after 40 to 100 kB. | All arrived, and the conflict offered both versions meanwhile. sweep-2's test was only read. |
| Quota, handles | A carrier has a shipmate's photo of four times the quota, and tries to free the space and to set a budget of 0. Then 1,500 connections close in mid-handshake. | Text was saved, and both photos were kept until the quota came back. Each node had at most two more handles. |

## The main job

| Run | Commit | Violations |
| --- | --- | --- |
| `chaos --extras --moves --nodes 5` | 07746385; and 80339515 with the stricter check | 0 and 0 |
| A fleet of 12 with photos of 2 to 4 MB | 07746385 | 0 |
| `port-small.json`, on four cores that three other clusters shared | 07746385 | 485: failed syncs, unfinished devices and missed deadlines, but no wrong answer |
| `port-small.json`, alone on four cores | 80339515 | 0 |
