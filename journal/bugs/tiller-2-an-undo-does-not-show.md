# tiller-2: a text with the caret in it did not follow a conflict

Status: fixed.

The tester of the app's newest fixes found it. It came with the fix of [galley-3](galley-3-a-key-settles-away-the-notes.md). After Ctrl-Z of a choice, or while the caret only rested there, the field kept an old text, and typing made a third version.

**Cause.** I had taken the focus for typing.

**Fix.** A field keeps the user's side only if she has typed in it, and no undo of hers has brought the conflict. My first form of that caused [bilge-1](bilge-1-an-undo-before-an-overwrite.md).

**Test.** `SlipsTest.notesThatTheUserHasNotTypedInFollowAConflict`. I saw it fail without the fix.
