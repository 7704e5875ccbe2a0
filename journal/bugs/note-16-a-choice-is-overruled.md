# note-16: a choice was overruled with no conflict

Status: fixed.

These are the six reports that [note-15](note-15-a-correction-is-offered-as-a-fragment.md)'s run left. Four were the product's, and two the judge's.

## A choice that keeps what shows was no edit

| Seed | What happened |
| --- | --- |
| 91083284 | One keeps a merged text, while another restores a sentence in it. The chooser had "not changed" it, so the other's version won in silence. |
| 91083633 | The conflict spanned two sentences, and the choice marked only the first. At the next merge they were judged apart, and the second had no trace of the choice. |
| 31077382 (AtSea) | One removes a copy of a doubled row, and so keeps the other. A shipmate undoes an edit in that other copy, while the first is still on offer to him. Each trusted the copy that the other took away. |

The simplest case needs no undo. `3/4` merges to `1/8`, Ada keeps that, and Bo chooses `1/4`. Both tablets showed `1/4`, with no conflict.

**Rule.** A choice writes what it keeps, as a choice among plain values always did. `SentenceRule` counts a chooser among those who changed the passage, a choice marks each
of its sentences, and `GuessedRow` offers a chosen row unless it is what shows. The price is a new conflict when someone edits that very sentence or row while another settles it.
`OverruledChoiceTest` failed in six cases before.

## A merge that reads as one side by chance counted as a repair

In 91075594 three people met in one passage: one corrected a date, one erased that sentence, and one changed the next. The eraser then undid, without having seen the conflict.
The restored copy made the text read as the third author's, which counted as settled, and the corrected date was offered nowhere. This was a real loss.

Now such a reading settles it only if all who last edited there had the conflict, or if each other side has gone on without it, as when its author takes the edit back.
`SentenceConflictTest.anUndoByOneWhoLacked…` failed before. My first rule let any later editor of a side count. Seed 95041752 refused that: one who had the conflict left it open, and a shipmate's redo then ended it.

## The judge's two

In 91068313 and 91057005 an edit merged quietly, the judge passed that view, and its reader edited on elsewhere. Later the judge demanded the edit's first wording again.
In the one, the conflict offered the reader's view, which has the edit. In the other, the rival had seen exactly that wording, and replaced it.

A sentence's write is now also met by the wording that a later author saw with no conflict, which must then be offered in its place. Fields get no such excuse. So that only a view which
passed can stand in, the judge now runs after every edit, choice and going back, and not just after syncs and undos. With the new judge, the old code still fails on the product's three seeds.
