# Tracing every report of the Figures stories

## The problem

The bar for 0.4.0 is 100,000 fresh stories that lose, garble and double nothing without a conflict. [Earlier runs](sentence-conflicts.md) had left a few reports in each 100,000,
and had put most of them down to the judge. Read again, step by step, several of those were the product's.

## The runs

Each seed was run with and without row ids, unless the table says otherwise. A seed that failed both ways counts once.

| Code | Seeds | Reports | The product's | The judge's |
| --- | --- | --: | --: | --: |
| Before these fixes | 100,000 from 200,000,000 | 3 | 2 | 1 |
| f110dbef, with [rows-10](bugs/rows-10-two-remove-different-copies-of-a-row.md) and [holds-8](bugs/holds-8-a-redo-of-a-held-edit-does-nothing.md) | 200,000 from 201,000,000 | 6 | 3 | 3 |
| The fixes of 5abfce9b, just before it | 400,000 from 202,000,000, without ids | 6 | 2 | 4 |
| cdf219b0 | 100,000 from 203,000,000 | 1 | 1 | 0 |
| e216aa1c | 100,000 from 204,000,000 | 1 | 0 | 1 |
| b400b7d7 | 100,000 from 205,000,000 | 0 | 0 | 0 |
| The fix of [note-18](bugs/note-18-an-erasure-in-a-remnant.md), just before f57ff379 | 100,000 from 105,000,000 | 0 | 0 | 0 |
| 0f14d1a3, with that fix | 100,000 from 106,000,000 | 3 | 0 | [3](#the-three-reports-after-note-18) |
| 94323f47, with [the exact judge](#an-exact-judge) | 100,000 from 107,000,000 | 2 | 2 | 0 |
| **e17344aa**, which fixes both | **100,000 from 108,000,000** | **0** | 0 | 0 |

On b400b7d7, 50,000 seeds of `AtSeaTest` from 206,000,000, run both ways, gave no report. Nor did 100,000 from 48,000,000 on 0f14d1a3,
from 49,000,000 on 94323f47, or from 50,000,000 on e17344aa. The last range of each fuzzer was run again on 9224cd52, after one more fix, and gave no report.
One clean run does not show that nothing is left: note-18 was found after that on b400b7d7, and the three runs before it still found three faults of the product in 600,000 seeds.

## The product's faults

| Seeds | Fault | Rule now |
| --- | --- | --- |
| 201038037, 201075567 | Going back compared whole texts by words, and rebuilt an unchanged sentence from its neighbour's. A shipmate's erasure of it was then neither applied nor offered. | A sentence that both texts have once stays as it is. Only the words between such sentences are compared. |
| 200061717, 74096124, 97070336 | Undoing a plain value beside its rival ended the conflict of the row around it, whose outcomes differed elsewhere too. | That undo is refused while an object or list around it has a conflict. |
| 97040074 | A removed row was offered if its last edit took another back. One more write, which changed nothing, ended the offer. | It is offered if any edit that the remover lacked left another value. More than 16 such edits are not compared, and count as one that did. |
| 202000580 | An undo restored a sentence that a shipmate had brought back elsewhere in the text. | An undo is refused if it would repeat a sentence more often than the text does now, or did before the edit. |
| AtSea's 43231747 | One goes back to a removed row, declines its original, and undoes the going back. The row was gone. | No undo removes a row that has been chosen since. |
| 200005417, 201019324, 202142357, 95047657, 203069677 | An author's wording stopped being offered. | These went with the last fixes of [text conflicts](sentence-conflicts.md). |
| 201043186 | [rows-11](bugs/rows-11-a-kept-copy-is-offered-as-its-remover-left-it.md) | A removed row is offered as its chooser left it too. |
| 107099059 | [note-20](bugs/note-20-two-erasures-end-a-remnants-conflict.md) | Erasing a remnant settles its conflict only if one person left nothing of it. |
| 107045717 | An author's wording was offered without a space after the sentence before it, which that author had lacked. The old judge passed this. | The space is added, whether or not any of the passage shows. |

**A rule that was too wide.** For 43231747 I first refused every undo inside a chosen row. `RestoredRowTest.anObjectThatIsRemovedFromOneCopyStaysRemoved` failed at 60 seeds:
removing a copy chooses the other, and so barred undoing one's own earlier edits there. Only the row's removal is refused now.

## Beside held edits

To check holds-8, I ran 12,000 seeds of `NoEditIsLostTest.amongAllOfThem`, which CI runs 150 of. Three lost a typed letter. Seed 4292 had passed before that day's fixes; 6210 and 6519 had not.

- A removed value is offered without its mixed texts. But `UnseenEdits` counted all typing in the mix as offered, and beside held edits no author's version had it.
  Typing now counts only in the versions that are really offered.
- To rebuild an edit whose containers are held, `UnseenEdits` makes each write on its path into an empty container. That also emptied the string which the author had typed in. An adopted string now stays.

With both fixes, those 12,000 seeds pass, and as many of `amongHoldsAndAdmissions`. CI runs the three.

## The judge's faults

Three excuses were added. With the first two, and without the product's fixes, the judge still reported the six seeds of the first three faults above.

| Seeds | What it objected to | Excuse |
| --- | --- | --- |
| 200041284, 73042091, 73076986, 74003090 | An act in one copy of a row was taken for the author of the mix in the other. | A value that no act introduced is not owed. |
| 201078329, 98063140 | An undo of a value that stood in one copy's conflict changed nothing that showed. | The undo may be exact in an outcome. |
| 76007199, and a step of 204017780 | A user had chosen a text in which two sentences ran together. The judge parts them only while there is a conflict, so ending an unrelated one seemed to take them. | A sentence that is run on before the undo and after it was not taken. |

These seeds still gave a report then, and were all put down to the judge. That was wrong for 201043186. [All of them pass now](#an-exact-judge).

| Seeds | What it objects to |
| --- | --- |
| 74097881, 202137480, 204017780 | An exact undo in a text whose sentences run together by the user's choice. |
| 201084205, 202017367 | A choice drops a fragment that the judge had read as part of the sentence before it. |
| 72082221, 75063704 | It takes a fragment that follows a sentence for a part of it. |
| 99017964 | The user erases what is left of a sentence, which is too short for the judge to take it for one. |
| 201043186, 202220290 | It cannot tell two copies of a row apart. |

Seed 202221976 objected that a sentence was lost which showed, run into its neighbour. It passes since the text fixes.

[A second reading](second-reading-of-changed-checks.md#the-merge-judges) went through these seeds and all the excuses, and tightened both judges.

## The three reports after note-18

Each is reported without the fix of note-18 too. The judge was not changed at the time.

| Seed | What the judge objects to | Why no edit is lost |
| --- | --- | --- |
| 106015354 | A corrected sentence is lost. | Two outcomes have it whole. A shipmate's stray `-` stands before it in one and after it in the other, and the judge reads that as part of it. |
| 106019352 | Undoing an overwrite ends a conflict, one of whose outcomes had a sentence that no longer shows. | That outcome was the original text, from someone who had made an edit and undone it. A third user had erased the sentence knowingly. In five variants where an erasure or a correction stands, it is still offered after the undo. |
| 106030918 | An undo missed. | It is exact: the value goes from 1 back to 7. The row had two copies at the edit, and a shipmate's undo has since removed the other. |

## An exact judge

A reader who had written neither the merge nor the judge replayed the seeds that still gave a report, and asked of each what its users would see.

| Seeds | Verdict |
| --- | --- |
| 201043186 | **A loss**, now fixed as [rows-11](bugs/rows-11-a-kept-copy-is-offered-as-its-remover-left-it.md). A sentence that both users had kept was in no outcome. |
| 106015354 | No loss. The conflict offers the corrected sentence whole, though only with the stray `-`, which the user must then erase. |
| 106019352 | No loss. Nobody had touched the sentence but its eraser. I ran 30 variants: six edits by the third user, each left standing, or undone after none, one or both of the others had it. Every edit that stood was still offered, and so was every undo of an edit that someone had seen. |
| 106030918, 202220290 | No loss. The undo is exact in the one copy that is left. |
| 99017964 | No loss. The conflict offered the sentence, and the user erased what showed of it, which is a documented way to settle one. |
| 72082221, 74097881, 75063704, 103026517, 103058939, 201084205, 202017367, 202137480, 204017780 | The judge's way of cutting sentences, as with 106015354. They pass once that is exact. |

The judge had four faults.

| It used to | Now |
| --- | --- |
| End a sentence only before a space and a label. So a sentence changed with whatever a merge left beside it, and four excuses made up for that. | A sentence runs from its label to its stop. Each fragment and each missing space is a cell of its own, which may not show without a conflict unless a user chose it. The four excuses are gone. |
| Expect an undo to bring back what had stood in another copy of the row. | If that copy has gone since, only the act's own change is taken back. |
| Take every value in an outcome for someone's work, which no undo may drop. | A value is not owed if each act that wrote it, even an undo, was followed by a plain edit that took it out. |
| Take any splice of more than ten characters, and no shorter one, for the erasure of a sentence. | The splice must cover a sentence. |

**A wrong first try.** With sentences cut exactly, the judge accepted one that was offered only inside a mix, such as `Sa sound at 82 mm.4`. The fourth fault below showed it: two seeds that the old judge reported passed.
A sentence must now be offered with its spaces, unless its writer saw it without them or a user has since left it so.

Each of these faults was planted in the product, and both judges ran seeds 0 to 1,999 and the 47 that were then pinned, the even ones with ids. The new judge reported every seed that the old one did.

| Planted fault | Old judge | New judge |
| --- | --: | --: |
| None | 0 | 0 |
| No sentence is ever disputed | 335 | 335 |
| A merge that only loses a space is not disputed | 4 | 4 |
| A merge that starts with a fragment is not disputed | 19 | 19 |
| A text conflict of more than three outcomes drops its last | 21 | 22 |
| Erasing any character settles a dispute | 20 | 29 |
| An undo overwrites a value that has changed or has a conflict | 52 | 52 |
| An undo ignores the conflict of the row around its value | 1 | 1 |
| An undo of a row's figure writes the new value again | 153 | 153 |
| rows-11 | 1 | 1 |
| Typing in an overwritten text is not offered | 22 | 22 |
| Copies of a row are no conflict | 47 | 47 |

The judge still does not look for garbles in a conflict's outcomes. Reading stories for this work turned one up, which is fixed as [note-19](bugs/note-19-a-correction-is-offered-in-another-sentence.md).

## The property tests at twenty times their seeds

To check these fixes, six of the module's property tests ran with `-Dmerge.seeds=20`. `NoEditIsLostTest`, `IncrementalConflictTest`, `RestoredRowTest` and `SavedRowsTest` passed.
The other two stopped at three seeds, which do the same at 4aef89d6. None loses an edit or shows a wrong value.

| Seed | What happens | State |
| --- | --- | --- |
| `ConvergenceTest`, 1482 | Two devices' snapshots of one version differ in a byte. A snapshot of a linear history called every text free of conflicts, and that outlived the first fork. A replay then finds an erasure that erased nothing, as one of held typing does. | Fixed, with a test that failed before. |
| `ConvergenceTest`, 1495 | A choice beneath a held removal does not end its conflict. | The test chooses without the mark that a client adds beside held edits. With the mark the conflict ends. The test was not changed. |
| `RandomUndoTest`, 3358 | A redo is refused as `CHANGED`, though nothing has changed. The undo had removed a row from a list that had outlived its own removal, and so also marked that list as kept. | Not fixed, and among [the undo's limits](../docs/guides/undo.md#limits). The redo takes that mark for a write of the whole list, which holds a shipmate's row. It writes nothing. |
