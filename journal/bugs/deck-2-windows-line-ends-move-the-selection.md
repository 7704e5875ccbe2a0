# deck-2: in notes with Windows line ends, the selection moved to another line

Status: fixed.

The tester of the app's newest fixes found it. A shipmate added a line like the selected one, and the next keys replaced words of the wrong line.

**Cause.** [bridge-5](bridge-5-windows-line-ends.md)'s, in a second place. The page asks the device where the selection went only if the field has the stored text. I had seen that, and wrongly thought the fallback good enough.

**Fix.** That question maps its positions too.

**Test.** `SlipsTest.aSelectionKeepsItsLineInATextWithWindowsLineEnds`. I saw it fail without the fix.
