# office-9: two lines were imported into one document

Status: fixed.

The tester of office work found it. Two names differed only in the ohm sign and the Greek omega. With `--replace` the
second line overwrote the first, and both counted as imported.

The importer remembered which document a line had gone to only if the line's name had several spellings. The ohm sign
composes to omega, but omega has no other spelling, so its line left no trace. The importer now remembers every line's
document, and the later line becomes `NAME~2`. It costs one more look-up for each line.

Test: `JsonLinesTest.twoNamesWithOneComposedFormStayTwoDocuments`. I saw it fail without the fix.
