# pages-3: confirming a guessed row takes back a shipmate's removals

Status: open. No fix has been tried. It came with the fix of [K13](bug-k13-put-moves-a-note-to-another-row.md).

Found by the tester of the newest merge fixes; the cause and the proposal are theirs. Only overwriting the row settles a guess, so a choice writes all of it anew. What a shipmate removed from it meanwhile comes back with no conflict,
and a sub-row that she edited can double. K13's fix stays, since before it a note moved to another row in silence.

**A fix to try.** Settle a guess with a mark, and write only the members in which the chosen version differs.

Test: `known-bugs/run pages-3`, which is expected to fail.
