# files-10: an exported table came back as text

**Found** by the tester of files, who also gave the cause. A copy by CSV had a string of JSON for its table, and a number for the serial "4711".

**Cause and fix.** `$form` was a plain cell. It now chooses the row's types, as in [files-2](files-2-another-forms-units.md). A list's cell is refused without a form too.

**Test.** `MisreadSheetsTest.aCopyHasItsFormsTypesAndNoListTurnsIntoText`.
