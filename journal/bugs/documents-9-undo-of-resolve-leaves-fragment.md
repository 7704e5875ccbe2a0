# Undoing a resolve left a fragment of the row

Status: fixed.

**Found by** the tester of documents. Ada added a row and undid that, while Bo incremented a number in it. Bo brought the row back
from the conflict, and undid that. The list was then `[{"count":1}]`, with no conflict.

**Cause.** The intended document had Bo's edit alone. A correction left such a row out only while the real list still remembered
a lost edit of it, and the resolve had cleared that.

**Fix.** The intended document now decides by itself (`Withdrawals`). If a row shows there only by edits that the undo of its
insertion did not see, it is merged once more with the insertion in effect and the undo as a plain removal. It then has the same
conflict as any removed row, and the code that brings conflicts back does the rest. Two special cases went.

**What failed.** At first a redo counted as such a removal too, since it removes the old copy again. `ReversalTest` showed that at
seed 1174.

**Cost.** A reversal in a document with such a row merges the history twice as often.

**Test.** `UnseenEditsTest.anItemWhoseInsertionWasUndoneIsOfferedWholeAgainOnceTheChoiceIsUndone`.
