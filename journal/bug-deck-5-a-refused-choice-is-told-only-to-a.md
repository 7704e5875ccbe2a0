# deck-5: a refused choice is told only to a hidden tab

Status: open. No fix has been tried.

The tester of the app's newest fixes found it. The account and the proposal are theirs, and the cause is from reading the code.

It is a gap in the fix of [bridge-6](bug-bridge-6-a-choice-is-dropped-unsaid.md).

**Cause.** Remarks live in one page's memory.

**To try.** Keep unread remarks in the draft, and show them in every tab.

**Script.** `known-bugs/run deck-5`
