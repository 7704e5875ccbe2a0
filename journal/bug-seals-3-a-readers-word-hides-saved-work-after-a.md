# seals-3: a reader's word hides saved work after a short sync

Status: open. No fix has been tried.

A tester of the dates that travel found it. The account and the proposal are theirs, and the cause is from reading the code.

It came with the fix of [checks-2](bug-checks-2-members-differ-during-a-demotion.md).

**Cause.** The replicas' dating names a bundle that the member lacks, so a reader's empty word is in force. A sync that completes gives no word of its own.

**To try.** Give one at the end of every sync. Or let members' words hold nothing once any valid dating is here.

**Script.** `known-bugs/run seals-3`
