# A listed name with U+FFFD could not be given to a command

Status: partly fixed. Where there is no `/proc`, as on macOS, such a name still needs the library or the local API.

Found by the tester of the office's commands. An import took such a name and `doc list` printed it, but `doc get`
said "an argument is not UTF-8".

The JVM turns bad bytes in an argument into U+FFFD, so the command refused that character, lest two names become
one. Refusing it in names too would not help the documents that have it already. The command now reads its
arguments' bytes from `/proc/self/cmdline`, and takes the character if they are all UTF-8.

Test: `DocCommandTest.aNameThatHoldsTheReplacementCharacterCanBeGiven`.
