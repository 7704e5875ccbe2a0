# A listed name with U+FFFD could not be given to a command

Status: fixed.

Found by the tester of the office's commands. An import took such a name and `doc list` printed it, but `doc get`
said "an argument is not UTF-8".

The JVM turns bad bytes in an argument into U+FFFD, so the command refused that character, lest two names become
one. Refusing it in names too would not help the documents that have it already.

The first fix read the arguments' bytes from `/proc/self/cmdline`, which macOS lacks. The launcher has the bytes
everywhere, so it now counts the U+FFFD that were given, and passes that number on. If the JVM finds more, some byte was bad.
A jar that is run without the launcher refuses the character. I had no Mac to try it on.

Tests: `DocCommandTest.aNameThatHoldsTheReplacementCharacterCanBeGiven`, and `thatNeedsNoProcAndLetsNoBadByteThrough`,
which I saw fail with the first fix.
