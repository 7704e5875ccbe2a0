# After a removed tablet was added again, overwrites made false conflicts that could not be resolved

Status: fixed.

**Found by** the tester of documents. Cy had a held edit, was added again, and set a field. Ada overwrote it, having seen it, and
got a conflict that no `resolve` ended.

**Cause.** A mark named held changes by author and depth. Cy's new edit did not follow her held one, so it had the same depth and
was taken for admitted work. The resolve carried the same mark.

**Fix.** A run now names its last change by id, and means the author's changes in that one's past (`HeldRun`). Marks that 0.2.0
wrote keep their meaning, so their false conflicts are still listed, but a resolve now ends them.

**Cost.** 13 bytes for each run in a mark. Making a mark passes over the changes since the first held one.

**Test.** `UnseenEditsTest.anEditAtTheDepthOfItsAuthorsHeldOneIsNotTakenForThat`.
