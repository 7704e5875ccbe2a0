# davit-11: an import said "refused" after it had written 768 reports

**Found** by a tester of the clients, with 128 MB of heap and one report that was too large to load.

**Cause.** Only some kinds of refusal were taken for a row's own. `TooLargeException` ended the call, after earlier batches had been committed.

**Fix.** That row is refused by its line, and the others go on.

**Test.** Only the tester's script, which needs a small heap.

**Left.** A full disk or a demotion in the middle of an import still ends it without a count of what was written. Running it again is safe.
