# Undo as an ordinary edit

This entry covers `merge`. [undo-on-the-device.md](undo-on-the-device.md) covers the stacks, the history that an undo reads, and the app.
Figures marked *study* come from a study of 0.3.0 and its prototype, and are not mine.

## The problem

Up to 0.3.0, an undo made the document what it would be had the edit never been made. It [merged the history a second time](undo-by-a-second-merge.md),
and devices wrote corrections when undos crossed. Each counterexample got a mechanism of its own, and ordinary use still went wrong:

| Bug | What showed, with no conflict |
| --- | --- |
| note-1 | A corrects `12 mm` to 10, B to 9, and A undoes: `912 mm`. |
| note-3, hull-3 | Two people bring back one sentence or digit, and it doubles. |
| note-4 | B chooses A's figure and A undoes it: no figure is left. |
| hull-1, seam-1 | A removal of or in one copy of a row takes the work in the other. |
| hull-2 | Erased digits come back in a restored row. |
| hull-4, rows-7 | The undo of one field changes another. |

The definition was the cause of note-1: the text "without that edit" is a string of characters that nobody wrote. Most of the others came from
treating copies as one, or from writing the difference between two documents that had drifted apart.

## Options

All but the first and the last were tried in the study's prototype, which is commit 5cfdc058.

| Option | Outcome |
| --- | --- |
| Mend each case | Not tried again. 0.3.0 did that, and garbles 162 of 3,000 random stories (study). |
| Make the undo at the edit's own version | One user makes 12 into 8, then 9, and undoes twice. The undos are concurrent, and give `128`. |
| Give every edit an inverse | Undoing a choice between 8 and 9 gives `89`. 20 of 3,000 stories were garbled (study). |
| Write no marks at all | Rows without an id doubled silently in 31 of 3,000 stories (study). So a restored row still names its lineage. |
| **Edit the present, by whole fields, rows and sentences, or refuse** | Chosen. The prototype garbled 2 of 30,000, and refused 8% of undos (study). |

`UndoPlanner` takes one copy of the document forward from a snapshot. It compares the versions on either side of the edit, which gives an `Inverse`, and applies that to
the present. Each kind of inverse first checks that its place is as the edit left it.

The study expected `merge` to lose 4,400 lines. It lost 877, from 18,318 to 17,441. The prototype was densely written, listed conflicts too slowly, and did not read old marks.

## What it costs

- The share of the study's stories that end in a conflict rose from 36% to 53%, together with the rule for sentences. I did not measure the two apart.
- A restored row lacks concurrent edits. In hull-2 the row shows 125, and a conflict offers 9.
- An undo overrules a concurrent removal. A value that it restored also stays if its first author's edit is held later, as if it had been retyped.
- A mix can still show while its conflict is open. In hull-4 it is `Very Fit to sail`, and the conflict offers `Fit to sail` and `Very Unsafe`.

## An undo inside a row that another removed and restored

The prototype lost such an undo in 12 of 30,000 stories (study). B writes 7 over 13, and A, who had removed the row, restores it with the 7. B undoes. The removed row
now reads as its remover saw it, so nothing was offered, and the copy kept the 7.

Now an edit of a removed row counts even if it was taken back, and the row is compared with what each remover saw. The price is a conflict in some cases where nobody made a copy.
`RemovedAndRestoredRowTest` tries 576 short stories of this kind. Both people's readings showed or were offered in all, with and without ids, written or typed.

## Stored histories

An old undo could bring a conflict back by naming its place in a mark, and the second merge supplied the outcomes. I had 0.3.0 write 10,000 histories that are dense with undos,
and compared what each release shows and offers. 1,642 of them have such a conflict.

| Reader | Values that differ | Histories in which an offered word is gone |
| --- | --: | --: |
| Ignores the marks (study) | 0 | 496 |
| **Offers each marked place as the authors of its standing edits left it** | 0 | 5 |

I read all five. In each, the missing word's own author had undone it, so 0.3.0 was wrong to offer it. The new lists are often longer than the old, since they include earlier versions too.
Of 7,284 histories without a conflict, 665 now have one. Five of the 193 that awaited a correction lose their conflict, which was about the order or the removal of rows that all show.

## Random stories

In `AtSeaTest`, each word is written once, so a judge that knows no merge rule can tell whether it is lost, broken or doubled.

| Seeds | Reports | Cause |
| --- | --- | --- |
| 100,000 from 5,000,000 | 1 lost | A real loss, in seed 5045512. A rival string left its conflict after the string that showed had been both erased and overwritten. A fix for text conflicts cured it. |
| | 2 garbled | A user had chosen the mixed text from its conflict. I took both for the judge's mistake, but [one was note-14](second-reading-of-changed-checks.md). |
| | 1 doubled | The judge's mistake. A user had kept both copies of a row, and an undo then restored a word in one. |
| 20,000 from 6,000,000 | 1 garbled | My first mending of the judge accepted only the very text that was chosen, and the user typed on. It now accepts the same broken words, and no others. |
| 100,000 from 7,000,000 | None | Half of each run had rows without ids. |
| 100,000 from 8,000,000 | 1 lost | In 8015942, B had gone back to A's word, so A dismissed its offer. Meanwhile B undid going back. Both had seen the word, so I take it for an ordinary overwrite, but left the judge as it is. |

The reported bugs are in `UndoCasesTest`. Run against 0.3.0, without its checks of the reason for a refusal, each bug's test fails. Only the variant of note-3 in which the sentence is retyped passes there.

## Wrong guesses

- The test of false marks was deleted with the code that wrote marks. Any member can still write one, and they are still read, so it is back, in `StoredUndosTest`.
- My first comparison of stored histories said that all 10,000 had lost a word. The two programs disagreed on whether a word includes its space.
