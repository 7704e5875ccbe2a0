# documents-14: a removed section of thousands of rows could not be brought back

Status: fixed.

**Found by** the tester of documents. A section of 2,400 rows was removed while one row was edited. Choosing the section was refused: the choice took 244,257 bytes, and a change may take 196,592.

**Fix.** Such a choice is written in pieces, as an import is: the first settles the conflict with an empty value, and the rest fill it. It shows whole or not at all, and is one step to undo.

It had been put off because two people who both chose would have doubled all rows but the first piece's. Each piece now has a `RestoreMark`, and `Twins` remembers across changes which items a chooser has paired.

**Test.** `LargeImportTest.aRemovedSectionOfAnySizeIsBroughtBackOnce`, with one chooser and with two, seen to fail first.
