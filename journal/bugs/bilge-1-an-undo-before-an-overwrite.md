# bilge-1: after an undo, an overwrite and a key dropped the notes again

Status: fixed.

The tester of the device's and the app's newest fixes found it. It came with the fix of [tiller-2](tiller-2-an-undo-does-not-show.md).

**Cause.** I had let any undo end the user's typing, to keep an old text from outliving that undo.

**Fix.** The field only forgets its text while an undo has yet to show.

**Test.** `SlipsTest.anUndoOfASlipDoesNotEndTheUsersTyping`. I saw it fail without the fix. No tester has tried this fix.
