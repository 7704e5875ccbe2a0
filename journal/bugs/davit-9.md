# davit-9: undo's memory is local

Status: open. This is its tester's account; no fix has been tried.

`UndoLog` knows an undo only by a private row, which the copy lacks. The undo comes back by sync as a plain edit, and is the next to be taken back.
