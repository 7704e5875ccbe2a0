# office-19: `import --json` printed nothing for a file with bad lines

Status: fixed.

The tester of office work found it. The command printed its report only if it had written or was asked to check. It now always
does with `--json`. The first pass counts what it would import, so the report has `imported` set to 0.

Test: `DocCommandTest.anImportReportsItsBadLinesAsJsonThoughItWritesNothing`. I saw it fail without the fix.
