# seals-2: a void revocation's witness hid later saved work

Status: fixed. It came with the fix of [checks-2](checks-2-members-differ-during-a-demotion.md).

A tester of the dates that travel found it, and proposed that a word name its entry. A reader gave its word about a thief's revocation, which never took effect. When the tablet was really revoked, that old word counted again, and hid all that was saved since.
A removal at sea made that last, until [seals-1](seals-1-a-readers-word-leaves-work-out-of-a-removal.md)'s fix.

**Cause.** A word named the revocation's term, which changes only with a reinstatement. The reader's own notes were kept under the term too. So it would have doubted the same work again, and said so in a new word.

**Fix.** A member's word names the entry, and counts only while that is in force. A device drops its notes on a revocation that proves void. A word for lost work still names the term, since it only keeps.

The tester also proposed a word of one's own after `org revoke`. No older word counts for a new entry, so there is nothing to answer.

**Cost.** If a device has two revocations and the one that a word names proves void, its late edits show, with a warning, until a member speaks again. Members name an entry whose issuer is in good standing, if there is one.

**Test.** `LateWorkStoriesTest.aWordOnAVoidRevocationHidesNothingUnderARealOne`. I saw it fail without the fix.
