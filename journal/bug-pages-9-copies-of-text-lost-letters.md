# pages-9: three ways in which undos lost or garbled text

Status: fixed.

**Found** by long runs of `NoEditIsLostTest.inOnePartOfAReport`, each about once in 10,000 histories. None was tried on the real programs.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Two devices' undos brought back one word. After typing beside it, the next undo dropped the word. | An editor erases the hidden copy before it adopts the string that shows. So the erasure seemed to leave no copy, and took the original. | The string that its author saw counts as a copy. |
| A correction made a conflict's other value into `""`. | It spared a rival that was a text, and cleared the characters of that text. | It writes such a rival anew. |
| `crack` was replaced by `dent` in a row that an undo had returned, while a shipmate removed the row and undid that. The result was `dentrac`. | An erasure names its two ends. The removed copy was forgotten, so only the ends were erased in the original. | The merge for an undo keeps removed rows wherever there are copies. That takes more memory. |

**Tests**, in `CrossedWorkTest`: `typingKeepsAWordThatTwoUndosBroughtBack`, `aCorrectionDoesNotEmptyARivalWhoseSpliceWasUndone` and `anErasureInARowThatWasReturnedAndIsRemovedMeanwhileErasesTheWholeWord`. I saw each fail
without its fix. My first two stories for the second passed without it: the overwriting change must be as deep as the correction.
