# bridge-5: typing in notes with Windows line ends retyped most of them

Status: fixed.

The tester of the app and the device found it. Two inspectors typed in different lines of an imported report. The lines were doubled, and the conflict offered no right entry.

**Cause.** A text area gives every line end as a line feed. The page compared that with the stored text, so the first key replaced everything between the first line end and the caret.

**Fix.** The page compares with the text as a field has it, and maps the positions back. Line ends that nobody touched stay as they are. Changing them on the first key would have been the same bug.

**Cost.** A text can end up with both kinds of line end.

**Test.** `SlipsTest.typingLeavesOtherKindsOfLineEndAlone`. I saw it fail without the fix.
