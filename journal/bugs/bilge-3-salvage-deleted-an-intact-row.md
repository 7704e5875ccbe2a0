# bilge-3: salvage deleted an intact unsent row

Status: fixed. It came with the fix of [locks-3](locks-3-salvage-gave-up-intact-work.md), and was never released.

**Found by** a tester of that fix, who also gave the cause. One bit flipped in the type of a key in the search tree, which made the blob a text with the same bytes.
`device salvage` then deleted the intact bundle, or page of unsealed edits, and reported the edits as lost.

**Cause.** SQLite tells a text from a blob, so the row counted as disputed. Read as bytes, its two keys were equal. `KeySalvage.reindex` put the row under the one, and deleted it under the other.
The same happened if the row's own copy of the key had become the text.

**Fix.** The copy of the table turns each key back into a blob, and the salvage leaves alone a row whose two keys have the same bytes.
The tester proposed to skip only the deletion. By my reading that would have put the old value over one written since the flip, and left a row with a text key that nothing ever erases.

**Cost.** None beyond a cast for each copied row.

**Tests.** `MisledSearchTest.inTheTypeOfEitherCopyOfTheKeyOfABody` and `RottenKeyTest.inTheTypeOfTheKeyOfAPageASalvageLosesNothing`. I saw both fail without the fix.
