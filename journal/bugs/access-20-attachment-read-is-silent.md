# access-20: `doc attachment` said nothing of a held edit that replaces the file

Status: fixed.

The tester of access found it. A removed tablet's new photo arrived held, and `doc attachment` printed the old one with no warning.

That command and `doc export` did not go through the helper that prints a document's warnings after a read. Both now do, on standard error.

`AccessCommandsTest` checks both.

A later check took the fix out of a scratch copy: with `doc attachment` reading past the helper, the test failed. `doc export` was not taken out.
