# Spreadsheets were short in silence

Status: fixed.

**Found** by a tester, with `gangway-8-a-newcomers-spreadsheet-is-short-in-silence.py`. The API gave 118 of 237 reports (the tester's figures), and the commands exited with 0.

**Cause.** The library returned warnings with the file, or none, and the API dropped them.

**Fix.** `Spreadsheets` refuses before the first byte if the space or the document may lack anything: while it is behind, or for a missing key, damage or waiting edits. A caller must ask for a short file, with `withPartialExports`, `--partial` or `partial`. The page does not ask, and shows the refusal.

**Test.** `JoiningTest.aSpreadsheetOfWhatIsPartlyHereIsMadeOnlyIfAskedFor`. It uses the new option, so only the tester's script was seen to fail before.

**Cost.** A program that exported from a space that is behind must sync first, or ask.
