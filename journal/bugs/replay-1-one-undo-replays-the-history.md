# replay-1: one undo made each opening replay the whole history

Status: fixed.

**How it showed.** A study of 0.3.0 found it. One device undid an edit while another edited an unrelated field. A reader that had
both then decrypted the whole history whenever it opened the document and asked for its warnings or conflicts.

**Cause.** The undo counted as crossed until a writer checked it, and a reader can write no correction. So it worked out the
intended document again in each process.

**Fix.** Nothing is crossed any more: see [undo.md](../undo.md). Caching the check was not tried, since the check itself went.

**Test.** `UndoTest.anUndoBesideAnUnrelatedEditMakesNobodyReadTheHistory` counts the decrypted changes, and allows fewer than 10 of 3,000.
On the study's document of 100,000 changes, the reader now decrypts 3.
