# Conflicts that an undo brings back

Since 0.4.0 such an undo is refused, and the marks are only read: see [undo.md](undo.md).

Undoing the edit that settled a conflict brought back only rivals that were plain values or files,
as concurrent copies. A rival object, list, shared text or increment was left in the history, with
nothing to say so. The manual listed that as a limit. So were a removal that had crossed an edit, a
deletion, and covered work, which the manual did not say.

| Option | Verdict |
| --- | --- |
| Write copies of all rivals concurrently, as for plain values | Argued only. Objects and lists at one path merge, an increment adds to whatever wins, and two words typed again merge in an order that their hashes decide. |
| Put the conflict's outcomes into the undo's mark | Argued only. They need not fit in a change. And each outcome of a text is the whole text, so choosing one later would take back all typing since. |
| Note only that the document has such a conflict, and ask the intended document | Argued only. An ordinary write that settles it could not clear the note, so every later listing would merge the history twice. |
| **The mark names the places, and the intended document tells the outcomes** | Chosen. |

The [intended document](undo-by-a-second-merge.md), the merge without the undone edits, already has every such
conflict. The state keeps only the places. A write that saw the mark clears its place, and the next
mark replaces them all, so the state is the same in any order. To list a conflict there, the history
is merged again with only the operations under that key of the document, and the ordinary search runs
on the result. For that, the search now reads operations, not stored changes: the intended document's
are translated, and exist in no change.

An undo compares the two states first. Only if they differ at a place in conflict does it need the
history before its snapshot.

## What the tests found

We first asked that, after any history, settling and undoing give the same outcomes. That failed 155
of 1,507 seeds. Most that we read were the property's fault: an edit that crossed an undo makes a conflict
whose other side is undone work, and that should not return. But one kind was a loss. An item whose
insertion had been undone across a shipmate's edit stayed out because of that conflict, even when the
conflict was gone. So there are now two properties: the same outcomes where there was no earlier undo,
and, after any history, all the outcomes that the intended document has.

| Step | Seeds that failed, of 1,507 for each property |
| --- | --: |
| Name a place if the two states differ there | 7 and 75 |
| Also if something was removed there, and an undo is part of its history | 7 and 3 |
| The same for a removal that only the real document has; and leave text operations untranslated where no undo has been | 0 and 0, of 3,007 |

We had assumed that equal states give equal conflicts. They do not: the whole of a removed value is
rebuilt from the real history, in which an undone edit still counts. The 7 were texts. Translation
dropped erasures that hid nothing, which never changes the text, but does change whether two edits clash.

`UndoModelTest` had checked only that there was no false conflict. It now also draws objects, lists
and shared texts, and demands every outcome that its model has. That found an older loss, in 2 of 800
histories, and one of them had only plain values. The write that goes around a conflict's rivals had to
follow an undone increment, which had seen those rivals, so it overwrote them.

## A text that is settled by typing

Typing over the word settles the conflict but overwrites nothing, so the place would stay named, and
each later keystroke would cost a merge of the history. We first kept an empty result for as long as
each new change had seen all others. On rereading, that is not safe: a space typed into a settled word
may bare the part that clashed, and a device with the kept result would then disagree with one
without. Now the next splice carries a mark that clears the places.

While such a conflict is open, each edit under its key does read the history again. We did not
measure that.
