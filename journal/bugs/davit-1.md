# davit-1: an import moved a shipmate's reading to another point

**Found** by a tester of the clients. A sheet swapped two rows' tanks, in a table whose rows have no ids. A shipmate's concurrent reading for point 2 then showed at point 3, with no conflict.

**Cause.** The import found each row by its key, and then wrote the whole value as a `put`, which pairs old and new rows again by their likeness. It took the tank for the label, and rewrote the key.

**Fix.** An import changes rows where they stand, or appends. `Differ.listInPlace` writes just that, and guesses nothing.

**Test.** `MisreadSheetsTest.aRowWithNoIdStaysTheRowOfItsKey`, 40 random shuffles, which failed before.

**Cost.** A small table is now tried on a copy of its document, as a large one was.
