# locks-3: salvage gave up an intact unsent bundle or photo

Status: fixed.

**Found by** the tester of the device's newest fixes, who also gave the cause. One bit flipped in the search tree's copy of an unsent bundle's key, which stayed in order. Salvage gave up its edits, though the row was intact.

**Cause.** SQLite keeps such a key twice, in the tree and in the row. The check of the order compared the tree only with itself.

**Fix.** The check now searches for each row by the row's own key. Copying the table from its rows, as was proposed, would not do alone: if the row's copy is the rotten one, it loses a row that reads
still found, and can overwrite another. So a row whose two keys differ keeps the one under which it decrypts. If it opens under neither, as with a wrong key file, it keeps both.

**Cost.** The check reads each row's page, and searches twice for it.

**Test.** `MisledSearchTest.inEitherCopyOfTheKeyOfABody` flips each copy of each body's key. I saw it fail without the fix.
