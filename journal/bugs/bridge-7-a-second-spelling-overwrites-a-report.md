# bridge-7: `import --replace` wrote a second spelling over an unrelated report

Status: fixed.

The tester of the app and the device found it. A file named one report in two spellings. The second is written as `NAME~2`, and `--replace` overwrote another report of that name. If the file had a later line `NAME~2`, that became `NAME~2~2`.

**Cause.** The made-up name was treated as if the line had given it.

**Fix.** A made-up name replaces nothing: the line is bad if a different document has it. A later line that gives that name is bad too, and names the line to rename. Taking the next free number instead would make a new document at each import of a changed file.

**Cost.** `--replace` no longer updates a second spelling that an earlier import wrote, until the line is renamed.

**Test.** `JsonLinesTest.aSecondSpellingNeverTakesAnotherDocumentsName`. I saw it fail without the fix.
