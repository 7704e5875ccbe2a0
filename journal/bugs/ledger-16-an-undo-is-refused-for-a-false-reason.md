# ledger-16: an undo was refused for a false reason

**Found** by seed 3358 of `RandomUndoTest`, and shown on real programs by the tester of the project's record. A list was removed, and stays only for a shipmate's rows.
Removing one of those and undoing that at once was refused as `CHANGED`.

**Cause.** The removal also marks the list as kept, and `Inverse.between` took that mark for a write of the whole list.

**Fix.** A list or object that had no write is compared by its content. It costs nothing.

**Test.** That seed is pinned. So is seed 1495 of `ConvergenceTest`, whose choices now carry the mark that a client adds beside held work.
