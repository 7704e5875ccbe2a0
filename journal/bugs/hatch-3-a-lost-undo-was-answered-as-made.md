# An undo that a salvage lost was answered as made

Status: fixed.

Found by an outside tester of salvage. An undo with an id was in a page that rotted. Sent again, it got the id of a change that no longer existed.

The row that remembers the request outlived its change. A repeat now looks for the change in the history, and is refused if it is not there. Deleting the row would not do: the undo may have been made again, or may come back from a shipmate, and would then count twice.
The row that says what the undo took back had the same fault, and refused a new undo as "already undone". A salvage now deletes it.

Cost: a repeat reads the document's history.

Test: `SalvageTest.anUndoThatWasLostIsNotAnsweredAsMadeAndCanBeMadeAnew`.
