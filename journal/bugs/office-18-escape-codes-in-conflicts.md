# `doc conflicts` printed a key's escape codes

Status: fixed.

Found by the tester of the office's commands. A key with a line break and `ESC[2J` reached the terminal as it was,
and could forge a line of choices.

The pointer was printed raw. Each whole line is now escaped, since the JSON of a value leaves the control
characters from U+007F to U+009F as they are too.

Test: `DocCommandTest.aConflictsKeyCannotSteerTheTerminal`.
