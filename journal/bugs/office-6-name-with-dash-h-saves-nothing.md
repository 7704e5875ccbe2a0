# office-6: a name that starts with `-h` exits with 0 and saves nothing

Status: fixed.

**Found by** the tester of office work. `doc put s -hull-12` printed the help and exited with 0.

**Cause.** picocli read it as `-h` and more options, and a request for help hides the rest.

**Fix.** Options are no longer clustered. That would leave the name `-h` itself, so help that follows a name is wrong usage too. `--where` takes any three words.

**Cost.** `doc put s --help` exits with 2, after the synopsis.

**Test.** `DocCommandTest.aWordThatLooksLikeTheHelpOptionIsRefusedOrTakenAsText`.

A later check took the fix out of a scratch copy: with clustered options, and help allowed after a name, the test failed.
