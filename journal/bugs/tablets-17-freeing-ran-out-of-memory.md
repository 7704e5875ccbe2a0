# Freeing a large space ran out of memory

Status: fixed.

Found by the tester of tablets, who freed 1,200,000 documents in a heap of 128 MB.

`Store.erase` gathered every key of the space in one batch, so that the space and its cursors went at once.

Rows are keyed by a space's number and not its id. So one small write now drops the space's head and notes
its number. Whatever is added later gets a new number, and nothing can reach the old rows. `Store.sweep` then
deletes those a page at a time. It commits between pages only while the disk is short of room, so a large
space costs no more fsyncs than before. After a crash the next opening finishes it. Erasing goes the same way.

Reading this code showed one more fault: an access record that failed to read once was left out of those that
freeing keeps. Freeing now refuses instead.

Test: `FreeingTest.aSpaceGoesInWritesOfBoundedSizeWhichADiskThatIsShortOfRoomCommitsOneByOne`.
