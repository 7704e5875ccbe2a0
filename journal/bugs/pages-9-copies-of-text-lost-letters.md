# pages-9: four ways in which undos lost or garbled text

Status: fixed.

**Found** by long runs of `NoEditIsLostTest.inOnePartOfAReport`, each about once in 10,000 histories. None was tried on the real programs.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Two devices' undos brought back one word. After typing beside it, the next undo dropped the word. | An editor erases the hidden copy before it adopts the string that shows. So the erasure seemed to leave no copy, and took the original. | The string that the same change adopts counts as a copy. Looking for that string among the present writes was not enough: a concurrent undo may have overwritten it (`typingErasesNoWordOfWhichARivalIsACopy`, which failed first). |
| A correction made a conflict's other value into `""`. | It spared a rival that was a text, and cleared the characters of that text. | It writes such a rival anew. |
| `crack` was replaced by `dent` in a row that an undo had returned, while a shipmate removed the row and undid that. The result was `dentrac`. | An erasure names its two ends. The removed copy was forgotten, so only the ends were erased in the original. | The merge for an undo keeps removed rows wherever there are copies. That takes more memory. |
| A write lost to another, in which its author typed. The winner was undone, and the row removed. No outcome had the write. | To offer the typing, that write was replayed as an empty text, which then passed for the write itself. | A string counts as offered by a text only if the text began with it. |

**Tests**, in `CrossedWorkTest`: `typingKeepsAWordThatTwoUndosBroughtBack`, `aCorrectionDoesNotEmptyARivalWhoseSpliceWasUndone`, `anErasureInARowThatWasReturnedAndIsRemovedMeanwhileErasesTheWholeWord` and `aRemovedRowOffersAWriteThatLostToAnUndoneOne`. I saw each fail
without its fix. My first two stories for the second passed without it: the overwriting change must be as deep as the correction.

**Left.** The last 24,000 histories had two more reports of a lost word, which I read and did not fix. In both, the author had typed at a place whose conflict offered the word, which normally settles it; an outcome kept it a little longer.
