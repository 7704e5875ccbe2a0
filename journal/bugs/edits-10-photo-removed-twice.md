# edits-10: a photo that was removed twice blocked all later typing

Status: fixed.

The tester of the editing fixes found it. With the process down, a removed photo's tile stayed, so the user removed it again. Since
app-6's fix a removal is an edit of the page's version. The second was refused, and *Discard* then dropped the typing behind it too.

It has the cause of a case in [app-11](app-11-smaller-dead-ends.md), which I had fixed before the report came: the page now takes
the photo off its own list at once, and sends no removal of one that is not on it.

Test: `DeadEndsTest.aPhotoThatIsRemovedWhileTheAppIsDownGoesAtOnce`. I saw it fail without the fix.

The tester's script can no longer tell, since it waits for the tile in order to tap it again. A copy that taps it only if it is
still there passes, and fails on the code from before the fix.
