# K14: a document that was once too large stayed so when shrunk

Status: fixed, for removed rows and keys.

**Found** when the heap limit was built, and documented as a limit. A report of 42 bytes was "too large" for a tablet, because it had once had 30,000 rows.

**Cause.** A device merges the history in order, so it needs room for the largest state on the way. And once it had failed, no edit made it try again.

**Fix.** When that fails, `Foresight` reads ahead for the list items and keys that a later change removes, and the merge passes over their content. A removal wins over whatever was done inside, so the last state is the same, byte for byte.
No state on the way is right, so only the last is saved as a snapshot. The note that a document is too large now has a position in the log, and a later removal or overwrite makes the device try again.

Falling back on a published snapshot was the other idea. It would show unchecked state beside the history, and short documents have none.

**Cost.** Five more passes over the history, once for each such edit that reaches a document that is too large. A text still keeps what was erased, and a history with more removals than a quarter of the heap can note still does not fit.

**Tests.** `SmallHeapTest.itIsReadOnceADesktopHasMadeItSmall`, seen to fail without the fix. `ForesightTest` shows the refusal and the fix side by side, and compares snapshots on 300 random histories.
