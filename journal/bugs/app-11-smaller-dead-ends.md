# app-11: smaller wrong answers and dead ends in the app

Status: fixed.

The tester of the app found these.

| What | Fix |
| --- | --- |
| After an erasure the page said nothing, and its list failed once the space was back | It says so. It declares its indexes again when a query is refused. |
| `tank 5` found Tank 3, by a finding's id | A text index can leave out a pointer. A report's made-up name had the same fault, which the report had not named, so names have an index of their own. Each tablet indexes once more after the upgrade. |
| Removing a photo that had gone locked the form | The page sends no removal of a photo that it no longer has. |
| A finding vanished under the user's fingers | A notice says so. |
| *To decide* lacked deleted reports | `/deleted` takes `undecided`, and the list adds those. |
| With the process down, *Deleted* showed the live list, and a report was blank | Rows that answer another question are cleared. The report says why it cannot be shown. |
| *Work offline* was forgotten at a restart | It is kept in the app's folder, and the command says so when it starts. `--offline` is still for one run. |
| Warnings named reports by their ids | The page puts in the titles. |
| Undo stepped through `0202-03-15` | A half-typed date is stored only on leaving the field, and a date's keys are one step. |
| Typing just after Ctrl-Z conflicted with oneself | The key was an edit of the text before the undo. Keys now wait for the undo to show, for two seconds at most. Pasting and composing do not wait. |
| Redo was lost on reopening a report | An editor with only steps to redo was thrown away. |

For the search I first thought of filtering rows in the page. That would have needed a second copy of the rules for words, and given
wrong totals.

Deleting a report that was already deleted no longer raises an alarm. My test of it passed before I changed anything, so an earlier
fix had cured it.

Two clashes in one text still share one card. That is the rule in `docs/guides/merging.md`: a text has one conflict, which offers each
author's whole version. Nothing is lost or misstated by it, and a mix can be typed.

## The wrong author

An undo writes the values that return as its own, so a card said "by" the undoing device under a shipmate's entry. Such a place is now
marked as reopened, like those whose conflict no write can express, and the authors come from the history. Rival files had the same fault.
The cost is that listing such a conflict reads the history of its key, and that an undo starts from no snapshot while it is open.
`CrossedWorkTest.aConflictThatAnUndoBringsBackNamesItsAuthors` failed without the fix.

Tests: `DeadEndsTest`, in Chromium. I saw the ten others that I wrote for it fail without the fixes.
