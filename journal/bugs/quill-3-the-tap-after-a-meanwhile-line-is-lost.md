# quill-3: The tap after a Meanwhile line is lost

**Found by** the tester of the fix for [screen-1](screen-1-two-corrections-online-save-a-third.md), before its release.

**How it showed.** Leaving a held field moved a 44 px button by 60 px between the press and its release, so the rating was not
made.

**Cause.** The line took room, and went with the focus. The text that then came into the field could change its height too.

**Fix.** The line lies over the form, and has only an excerpt. A field that is left by a press is redrawn when the press ends, or
after a second.

**Test.** `TypingTogetherTest.theTapThatLeavesAHeldFieldLandsWhereItWasAimed`.
