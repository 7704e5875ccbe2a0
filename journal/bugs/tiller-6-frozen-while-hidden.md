# tiller-6: a tab that came back into sight missed a frozen app

Status: fixed.

The tester of the app's newest fixes found it. It is a gap in the fix of [galley-2](galley-2-up-to-date-while-the-app-is-frozen.md).

**Cause.** A hidden tab gives up its stream, and only a stream's silence was timed.

**Fix.** Connecting is timed too.

**Cost.** A first indexing of over 12 s also says "App not answering", beside its own notice.

**Test.** `UnsentWorkTest.aTabThatComesBackIntoSightNoticesASilentProcess`. I saw it fail without the fix.
