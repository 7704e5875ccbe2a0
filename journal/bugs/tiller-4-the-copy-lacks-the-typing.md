# tiller-4: *Save a copy* lacked what was typed beside a conflict

Status: fixed.

The tester of the app's newest fixes found it. It came with the fix of [galley-3](galley-3-a-key-settles-away-the-notes.md); one-line fields had it before. The draft had the typing, so it was only the copy that lacked it.

**Cause.** Such typing is no part of the page's value.

**Fix.** The editor remembers it until its next read, and the copy has it in place of the winner.

**Test.** `SlipsTest.aCopyHasWhatWasTypedOnInOverwrittenNotes`. I saw it fail without the fix.
