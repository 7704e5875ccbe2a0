# app-5: the same repair on two tablets doubled text and findings

Status: fixed. A sentence that was edited inside one of its two copies shows twice, with a conflict; see [pages-1](pages-1-edit-of-a-restored-sentence.md). For a row with an id that is now [a conflict](pages-6-two-saves-doubled-a-row.md).

**Found by** the tester of the app, in five forms. [K31](k31-item-brought-back-twice.md)'s fix had mended two: both pressing Bring back, and undoing a Bring back.

**Cause.** What was removed cannot show again, so every repair writes a copy. Only undos and choices of lists said what they were copies of.

| Form | Fix |
| --- | --- |
| Both choose the same side of a text conflict: `Bow plaBow platiingg dented.` | A choice that types is marked too, and `Twins` pairs runs of typing that have the same characters after the same neighbour. |
| Both go back to an earlier version, or one does while the other brings the row back. | Going back writes a `RestoreMark`, which is a choice at every place. Its device watches the document, and corrects it. |
| One goes back, and the other undoes the same removal, before or after syncing. | The mark names the version. An edit after that version which the one who went back had in effect stays in the intended document even if it is undone: it has been taken back once already. |
| Going back restores a finding that a shipmate edited offline, and Bring back doubles it. | Bring back replaces the restored row of that `id`. If someone has edited that row too, both versions stay as rows, rather than one overwrite the other. |

**Dropped on paper.** Naming each restored character's original, as undo does. Going back compares by words, so `A. C.` can become `A. B. C.` by typing `. B`, whose first two characters would be called copies of ones that still show.

**A loss that the new test found.** When twins differed in a field, the correction wrote the winner in a change that had to follow the row's insertion, and so overwrote the rival that this had brought: no conflict was left. `Rivals.writeAround`
now counts the inserters before it decides.

**An edited copy.** Neither copy can stand for the other, and both stayed in silence. I first left out the copy that nobody had edited. That passed the script, but if a third person erased the edited copy before the
correction came, the sentence was gone altogether; and two edited copies still stayed. So both stay, and `DoubledText` makes that a conflict, which offers the text without each side's concurrent work. It ends with a choice,
or when one copy is erased. It appears with the correction. `CrossedWorkTest.aSentenceThatCameBackTwiceAndWasEditedIsAConflict` failed first.

**Cost.** Going back takes about 50 bytes more. An undo in a document where it overlaps with going back merges the history once more.

**Tests.** `TwinsTest.theSameChoiceInATextShowsOnce`, `goingBackBesideTheSameRepairGivesOneCopy`, `anUndoStillCountsOnceGoingBackIsUndone` and `bringingBackARowThatGoingBackRestoredGivesOneCopy` were seen to fail first.
`ReversalTest` and `NoEditIsLostTest` now also go back at random.
