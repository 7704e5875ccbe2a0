# holds-8: a redo of an edit that had since been held did nothing

Status: fixed.

**Found** by `NoEditIsLostTest.amongAllOfThem` at seed 1167, which is beyond its usual 150. Seed 4067 was the only other among the first 6,000.

**How it showed.** A device sets a field and undoes that. Another has meanwhile had the edit held, but not its undo. The first hears of that, and redoes.
The redo was accepted and wrote a change, but the value did not come back.

Real tablets reach it more simply. Cy makes `sound` into `not sound`. Ada gets that, and retypes it as `bent`. Cy is removed, and his edit is held.
Ada's undo then wrote `sound`, which is not what she had replaced.

**Cause.** An undo rebuilds the version before its edit from the history as it is held now. If work that the edit replaced has been held since, that is not the version which the author saw.

**Fix.** The undo is refused with the new reason `HELD` if a change that the edit's author saw, and that is held now, wrote at, in or around a place that the edit overwrote, removed or erased in.
The edit's own mark tells which changes were held for it already; those refuse nothing. A whole text counts as one place, so it refuses somewhat more than it must.

**Not chosen.** Putting back what the author saw would let a removed device's work in under another's name. Refusing only an undo that changes no value mends seed 1167, but not 4067.
Planning the undo on both histories and comparing the plans would be exact, but is a second merge again.

**Cost.** The undo of an edit that has a held change in its past reads the document's history once more. Other undos pay nothing.

**Tests.** Both seeds, and two cases of `UndoBesideOtherWorkTest`, which failed without the fix. One of them, `anUndoBringsBackNoValueThatIsHeldByThen`, had expected the undo to write the value from before the held one.
It now expects the refusal, and still that the held value stays out.
