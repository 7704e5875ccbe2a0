# bridge-9: keys typed after an undo overwrote whatever was selected next

Status: fixed.

The tester of the app and the device found it. It came with a part of [app-11](app-11-smaller-dead-ends.md)'s fix, which makes keys wait up to two seconds for an undo to show. Behind photos they waited all that time, and then replaced the word that was selected by then. A reload lost them.

**Cause.** A waiting key had no place of its own, and was in no draft.

**Fix.** Keys do not wait for an undo that is behind photos. Waiting keys go in, where they were typed, as soon as the caret moves, anything is tapped, or the page is hidden or left.
The tester proposed listening for arrow keys; an on-screen keyboard moves the caret without any, so I watch the selection.

**Cost.** If the browser itself dies in those two seconds, the waiting keys are still lost, as the last instant's typing can be.

**Tests.** `SlipsTest.keysThatWaitForAnUndo…`, two of them. I saw both fail without the fix.
