# quill-1: An approver signs what the page never showed

**Found by** the tester of the fix for [screen-1](screen-1-two-corrections-online-save-a-third.md), before its release.

**How it showed.** A shipmate erased the notes in which the approver's caret rested. The page kept the sentence with no notice,
and *Sign off* signed empty notes.

**Cause.** An empty arrival had no *Meanwhile* line. And the field let go of its version only in the press that opened the dialog.

**Fix.** The line says "(erased)". A press on *Sign off* that finds a field held back signs nothing, and asks the approver to read
it. Printing leaves such a field first.

**Test.** `TypingTogetherTest.whatAFieldHeldBackIsNotSignedUntilItHasShown`.

**Cost.** Two more taps in that case.
