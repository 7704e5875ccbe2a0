# deck-6: the form stays locked though the browser has every photo

Status: open. No fix has been tried.

The tester of the app's newest fixes found it. The account and the proposal are theirs, and the cause is from reading the code.

It is a gap in the fix of [bridge-1](bug-bridge-1-a-photos-file-has-gone.md).

**Cause.** After a failure the draft forgets which files it has stored, and tries to read the missing one again each time.

**To try.** Forget only those that failed or are gone.

**Script.** `known-bugs/run deck-6`
