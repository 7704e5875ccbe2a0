# An undo beside a held edit reported success and brought nothing back

Status: fixed.

**Found by** the tester of documents. A removed tablet's held word lay before `sound`. Ada erased `sound` and undid that. The
command exited with 0, and the word stayed gone.

**Cause and fix** are the first two of [documents-1](documents-1-undo-beside-held-edit-shuts-device.md). Here -1 made the id
of some other element, so the typing named a place that did not exist, and was skipped.

The spoiled undo still has its mark, so the word is in the intended document, and returns with the next undo or correction.

**Test.** `UndoBesideOtherWorkTest.anErasedWordReturnsBesideAHeldOne`.
