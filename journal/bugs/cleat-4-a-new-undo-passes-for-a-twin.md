# cleat-4: A new undo passed for a twin

**Found by** the tester of the fixes on devices. A tablet undid and redid an increment, was restored, and undid it again. After a sync the increment was back, with no conflict.

**Cause.** `Twins.writeOfNewest` knows a correction by its author, amount and subject, so the new undo counted as the old one, which the redo had taken back.
If the increment had no id there were no twins, and two undos took it off twice.

**Fix.** `RivalUndos` looks at the last corrections of each increment. If they crossed, and one of them left something other than the merge gives, a conflict offers that count.
An undo that has the id of one which was redone is a late retry, and raises none. The rule also covers increments that one try undoes together and the other one by one.

**Rejected.** Telling twins by their ids alone would take an increment off twice after two plain undos. And nothing says whether the redo or the new undo came last, so neither may just win.

**Without an id,** two equal undos at first still took the increment off twice, and the conflict offered that count, which no copy had shown. The tester of these fixes saw it.
Now any undo that names what it takes back can have twins, as one with an id can. Each increment is judged by itself, so an offer may join one copy's undo with the other's undo of another increment.

**Test.** `TwinsTest.theLastUndoOrRedoOfEachCopyShowsOrIsOffered` tries one to four steps on each side, with and without an id, and allows no other count. It failed before each fix.

**Cost.** While the conflict stands, further undos of that number are refused. Undos by 0.4.0 raise no such conflict, so that what it signed stays signed. Each undo of an increment keeps a hash in the document's state.
