# files-22: `query '*' --csv` says that no such space exists

**Found** by the tester of users' files, with the cause: `--csv` looked the name up by itself, and not through `IndexCommand.scope`.

**Fix.** It uses that, and says that `--csv` takes one space. One sheet of all spaces would be a feature.

**Test.** The sign-off story of `DocCommandTest`.
