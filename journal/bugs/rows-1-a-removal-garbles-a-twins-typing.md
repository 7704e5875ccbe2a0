# rows-1: a removal in a row that two restored garbled the other's typing

Status: fixed, by undoing the part of [pages-3](pages-3-confirming-a-guessed-row.md)'s fix that brought it.

The tester of the newest merge fixes found it, in 14 of 24 documents. Two tablets restore one row. One removes its note, while the other types in it. The note became ` is 30 mm long`, and the whole sentence was in no conflict.

**Cause.** The removal was made to take the other copy's equal write too. But that write is the string that the typing is in.

**Fix.** That rule is gone. The one that replaced it spares a write in which someone has typed.

**Test.** `CrossedWorkTest.aRemovalInARowThatTwoRestoredGarblesNoTyping`. I saw three of its four cases fail with the rule in place.
