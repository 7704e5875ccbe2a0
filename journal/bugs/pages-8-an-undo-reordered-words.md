# pages-8: an unrelated undo moved words to the middle of a text, and rows after an upgrade

Status: fixed for words. Rows that 0.2.0's corrections had moved can move once more; that has no fix.

**Found** by following a lead of the tester of edits: in 2 of 300 documents that 0.2.0 wrote, rows were in another order after the upgrade. My run of that fuzzer showed *words* in another order instead.
So I made 12,000 random histories with 0.2.0's merge code, and gave them to this release. Each opened with the same value. After a correction and an unrelated undo, 29 had another order, and none had lost a word.

**Words** (8 of the 29) needed no upgrade, nor a second device. Type at the start of a row's text, remove the row, undo, and type at the start again: the next undo made `not a deep crack` into `deep not a crack`.
It came with [documents-3](documents-3-edit-of-removed-row-lost.md)'s fix, which leaves an insertion at the very start where it is. That is right for a list, which is filled from its start beside whatever is there. In the original of a copied text, it is
after the earlier typing. Typing now goes before all that its author had, as in 0.2.0.

**Rows** (the other 21). In those that I read, one device wrote a new list while another added a row to the old one. Either order is a fair merge, and no author had seen one. 0.2.0's correction moved the rows away from the plain merge's order,
which is the bug that documents-3's fix ended; the first correction or undo of this release moves them back. Keeping 0.2.0's order would need its rule for just the changes that it corrected, and a change does not say which release made it.

**Offers.** In 7 of my 300 documents, a conflict offered fewer words after the upgrade. In the four that I read, those words had been undone, overwritten or chosen against by someone who had them.

**Test.** `CrossedWorkTest.typingAtTheStartOfAReturnedRowsTextStaysThere`, which I saw fail without the fix. `NoEditIsLostTest` now checks the order of typed words, and that an unrelated undo changes nothing, but did not hit this in 8,000 histories.
