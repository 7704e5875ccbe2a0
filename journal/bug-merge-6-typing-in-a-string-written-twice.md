# merge-6: typing in a string that two wrote alike raises a needless conflict

Status: open. No edit is lost, and no value is wrong.

**Found** by `ReversalTest` at seeds 9155 and 10663, while [merge-2](bug-merge-2-remains-of-undo-and-text.md) was fixed. Two devices write `dent` to one field apart, which is no conflict. One types `ed`, and a conflict offers `dented` and `dent`.

**Cause.** A splice makes the shown write a text, and overwrites nothing. The equal write beside it is then a different value.

**Tried.** Letting the splice erase the equal string; merge-2's entry says what that broke. A reader could instead drop a rival that equals the string from which the text began. That needs the text's first characters, which an overwrite forgets, and was not tried.

**Test.** `known-bugs/known/merge-6-typing-in-a-string-written-twice.py`, which is expected to fail.
