# pages-6: two saves of a row without an id left it there twice, with no conflict

Status: fixed.

**Found** by the fuzzer of the tester of the newest merge fixes, in 7 of 350 documents; I saw 9 of 300. The tester suspected going back, but two plain saves are enough.

**Cause.** If one of a row's two labels changes (`{"tank":"T3","frame":"F1"}` to `F2`), `put` cannot tell that it is the same row, and removes and inserts it. Two devices that do so leave two rows.
[merge-4](merge-4-double-from-an-earlier-release.md)'s rule caught that only for rows that agree in most members, and for changes that did nothing else. The widened random test showed the same end when two
devices go back to, or choose, different versions of such a row.

**Tried first.** Pairing such rows as a guess. That ended the doubles, but `SavedRowsTest` showed a note landing on another row, so I took it back.

**Fix.** `put` marks a new row that is like one that goes. `Lookalikes` raises a conflict on rows that were so marked, restored or chosen by devices that were apart, if they share a value that no other row has.

**Cost.** About 10 bytes for such a row. Two different rows that came back at once, and alone share a string, get a needless conflict. Rows that earlier releases saved have no mark, and stay doubled.

**Tests.** `SavedRowsTest.aRowThatTwoSavesWroteAnewIsAConflict` and `twoVersionsOfARowThatComeBackAreAConflict`, which I saw fail without the fix. `NoEditIsLostTest.inOnePartOfAReport` demands each word once.

**With an id.** Since [pages-1](pages-1-edit-of-a-restored-sentence.md)'s fix, a row stayed twice if one device went back while another undid its removal and typed in it. That is now a conflict too;
`CrossedWorkTest.aRowThatCameBackTwiceAndWasTypedInIsAConflict` failed first, as did `aRowWithoutAnIdThatCameBackTwiceIsAConflictToo`; without an id, the rows must agree in half of their members.

**A bug of the fix.** Undoing a choice between such rows did not bring their conflict back if one had a twin, whose insertion passed for an overwrite. `ReversalTest` showed it at seeds 1216 and 2141.

**Both copies removed.** The tester of holds and snapshots saw once, with merge-4's conflict, that two people who each removed a different copy lost the row in silence. This fix would have made that more common.
Removing a copy now marks the others as chosen, and removing a chosen row unawares is a conflict. `SavedRowsTest.twoWhoEachRemoveACopyOfARowDoNotLoseIt` failed first.

**Beside an undo.** Ada saved such a row anew and undid that, while Bo, who had her version, saved it anew again. Hers returned beside his, with no conflict, since an undo's copy had no mark.
It now has the row's [lineage](rows-4-two-saves-still-double-a-row-beside-a.md). `SavedRowsTest.aRowThatAnUndoReturnsBesideItsLaterVersionIsAConflict` failed first.
