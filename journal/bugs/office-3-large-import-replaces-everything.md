# office-3: replacing a large document doubled its rows, and brought back removed ones

Status: fixed.

**Found by** the tester of office work. Two computers imported one corrected file of 5,000 rows, and got 10,000 with
no conflict. With 500 rows it merged.

**Cause.** A value too large for one change was imported by emptying the document and inserting everything anew.
To the merge, those were new rows.

**Fix.** `Differ` can now tell its differences to a listener, as calls with pointers, without writing them. It still
edits lists in its trial, so that its indexes are right. `Pieces` packs those calls into changes on a copy of the
present document. So an import of any size writes what a put would. A string that fits in a change is written as
one value, as by a put, so that two equal imports of it agree.

Splitting the operations of one huge put was considered and dropped: they name what the same change has made, and
would all need renumbering.

Rows that were doubled earlier stay, since nothing tells them from wanted ones. Importing the file again removes them.

**Cost.** The copy is the cached document, so a large one is loaded again afterwards.

**Tests.** `LargeImportTest.aCorrectedFileWritesOnlyWhatDiffersAndSoMergesWithOtherWork`, and
`randomCorrectionsComeOutAsTheyWereGiven` for moves, removals and long texts.
