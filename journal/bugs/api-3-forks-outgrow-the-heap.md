# api-3: edits of old versions made a document too large for the tablet that confirmed them

Status: fixed.

**Found by** the tester of the local API. Two callers in 128 MB each built on their own last edit. 30,000 rows
were confirmed, and then the document could not be read, also after a restart.

**Cause.** The size limit was tried on the version that was seen, never on the merged document.

**Fix.** Such an edit is applied to the present document before it is stored, under the same limit as any other
(`Document.merge`). If it is refused, the loaded document is dropped. An edit of the value of a document that is
already too large is refused too. The tester's script now stops at 15,000 rows, as it does without `seen`.

A document that this has already made too large is intact, and opens with a larger heap.

**Cost.** One walk of the document for each edit whose version has been overtaken.

**Test.** `SmallHeapTest.editsOfAnOldVersionCannotGrowADocumentPastWhatTheDeviceReads`.
