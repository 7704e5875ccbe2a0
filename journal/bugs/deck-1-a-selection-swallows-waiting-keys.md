# deck-1: a selection swallowed the keys that waited for an undo

Status: fixed.

The tester of the app's newest fixes found it. It came with the fix of [bridge-9](bridge-9-keys-after-an-undo.md). While the app stalled: Ctrl-Z, a sentence, Shift-End and Delete. The sentence went too.

**Cause.** I moved the new selection by comparing the texts, which puts a position at the point of an insertion before it. The user meant behind.

**Fix.** A position at or after that point goes behind the keys. An arrow key and its like let them in before they act, as the first tester had proposed and I had thought needless: such a key moves from where the typing ends.

**Test.** `SlipsTest.aSelectionFromWhereKeysWaitStartsBehindThem`. I saw it fail without the fix.
