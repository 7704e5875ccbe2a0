# plumb-2, cleat-7, taffrail-1: a value leaves without its conflict

Status: fixed in 0.6.0.

**Found** in a study that the project was given. Corrections to 9 and to 8 left `query` and the CSV exports as "98 mm", unmarked.

**Cause.** Each reader was mended by itself, and the history guessed from the state which places to ask about.

**Fix.** Every reader passes on what the one listing of conflicts says, or refuses. Going through them all found more than the study's:

| Reader | Now |
| --- | --- |
| `query`, `search` and `feed` as text | A last column. A warning would stay on the terminal while the value went down the pipe. |
| Counts | Each group says how many of its documents have conflicts. |
| CSV | Refuses: a table for a conflict in or around it, a query for any in a document that it finds. |
| JSON Lines | The line lists its `disputed` places. They are read under the same lock as the value; the old warning was worked out later, and missed a conflict that was settled in between. |
| Deleted documents, in `/deleted` and an erasure's list | They gave the last value with only the deletion's conflict. |
| `doc verify` | Names the disputed places. |
| The history's values | The guess is deleted. 2,000 changes take 4.8 to 6.8 s instead of 4.2 to 5.7 s (from that study, not our own). |

**Importing such a line** is refused. Importing it with a warning would keep every round trip working, but would store the mix as a sound value for good.

**Not taken.** A column of marks in CSV: a spreadsheet's formulas would still add the figure up, and an import would take the column for data. Refusing a query only for conflicts in exported cells: the index knows only that a document has one, and asking again would be another moment.

`read()`, `readAt` and `historyWithValues` stay bare, beside the calls that give the marks.

**Tests.** `OwnPastTest.everyReaderMarksJustWhatTheListingOfConflictsHas` compares all the library's readers with the listing after each random step. `PortSyncTest` and `LocalApiTest` cover the command and the API.
