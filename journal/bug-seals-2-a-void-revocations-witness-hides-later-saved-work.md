# seals-2: a void revocation's witness hides later saved work

Status: partly fixed. The work is still hidden until port.

A tester of the dates that travel found it. The account and the proposal are theirs, and the cause is from reading the code.

It came with the fix of [checks-2](bug-checks-2-members-differ-during-a-demotion.md). A reader gives its word about a thief's revocation, which never takes effect. When the tablet is really revoked, that old word counts again, and hides all that was saved since.
A removal at sea made that last; [seals-1](bug-seals-1-a-readers-word-leaves-work-out-of-a-removal.md)'s fix ends that part.

**Cause.** A word names the revocation's term, which changes only with a reinstatement.

**To try.** Have it name the entry, and count only while that is in force. Give one's own word after `org revoke` too.

**Script.** `known-bugs/run seals-2`
