# nul-1: `put` dropped a member whose key starts with NUL

Status: fixed, by refusing such keys.

**How it showed.** A study of 0.3.0 saved a list twice, with a row that had the member `"\u0000guess"`. After the second `put` that member was gone, and nothing said so.

**Cause.** A change says things about itself with marks, and a mark on a row is the removal of a member whose key starts with NUL. The design assumed that no such member exists, and nothing enforced that.

**Options.**

- Make marks remove nothing. That changes what stored changes mean, so a stored value could change.
- Escape such keys as they are written. Old documents have them unescaped, so every path would need two spellings.
- Refuse them in the JSON parser. That misses values built in code and keys inside pointers, and it would refuse the patch that removes an old one.
- Refuse them in `Editor`, where every operation passes. It also writes stored values again, and it does not see a member that a `put` leaves as it is, which is the one that was dropped.
- **Chosen:** refuse them where a caller's value comes in: `Differ.update`, `Transaction.set` and `Transaction.insert`. Patches, the commands and the local API all end there. An import checks the line first, since it may write it in pieces.

**Old documents.** Applying a change is untouched, so what is stored reads as before. Other fields can be edited, and the key can be removed or moved. A `put` that keeps it is refused, since that could drop it, and so is the import of a line that has it.

`ReservedKeysTest` tries ten kinds of edit and two sizes of import.
