# A tablet that had changed ships overran its budget and filled its disk

Status: fixed. It came with the fix of [album-1](album-1-a-sync-evicted-the-last-copy.md), and was never released.

Found by the outside tester of that fix. A download evicted only from spaces that it had read in full, so never from one that was unfollowed or left, though it counted on their room.

It now also evicts what a quorum has receipted over the connection, and from a space all of whose items were listed. A full tablet does so before its pass. Cost: the budget can still be exceeded until those receipts come.

Test: `StuckPhotoStoriesTest.aSpaceThatIsNoLongerReadMakesRoomDuringTheDownload`.
