# hawser-1: a removal at sea made a thief's edit verify

**Found** by the tester of the latest fixes. A mate took a revoked tablet's verdict at sea, and then removed that tablet. The mate's export verified, though the firm held the edit.

**Cause.** Any honest removal showed that the exporter knew the device to be out. But an edit has effect only if every removal keeps it.

**Fix.** For each grant of a revoked device, the public file upholds the removals that end it, and one hash of that set. The export must have them all, and may have more.

**Not chosen.** Demanding a removal that cites the revocation: only an admin's removal does. Demanding any upheld removal: the mate's is one too, once it has synced.

**Cost.** After a second removal of a revoked author, earlier exports fail under a newer public file and must be made again. A public file from before the sync that removed the device passes none of its edits.

**Test.** `UpheldWorkTest.aRemovalThatKnewOfNoRevocationVouchesForNoEdit`.
