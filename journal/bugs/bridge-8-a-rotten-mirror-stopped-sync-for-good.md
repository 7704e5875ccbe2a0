# bridge-8: one rotten bit in a mirror's key stopped sync for good

Status: fixed.

**Found by** the tester of the app and the device, who also gave the cause. By that tester's count, 2 to 6 of 120 flips in the keys of mirrors left a tablet asking for `device salvage` after it had been run.
Others made salvage report a loss that had not happened. My own run of the script had 4 and 2 in 65.

**Cause.** As in [cabin-7](cabin-7-a-rotten-key-hid-its-neighbours.md), a key that is out of order misleads SQLite's search. That fix rebuilt one of three trees, and only once a row had vanished.
Its test also salvaged at once, whereas a tablet goes on working: deletions then miss their rows, and writes double them.

**Fix.** A salvage trusts no search until it has checked the order of all three tables, and has copied any that fails (`KeySalvage`). Then it makes rows and mirrors agree:

- An unsound mirror is deleted. A row of the index without a mirror gets a new one, unless its own key has changed, or it should have been deleted.
- If the index had rot and no private key has changed, a mirror without its private row is what a deletion missed.
- A page of edits is not lost if its head is gone too, mirror and all, since sealing deletes them together.

Outside a salvage, a row of the index with no trace of a mirror now asks for one, and is not shown.

**The wider test found three more ways in**, of which my first fix, to put the index in order, mended none:

| Rot | What followed |
| --- | --- |
| A private key, whose row was then written again | The row was there twice, so `REINDEX` failed, and every salvage with it. The table is now copied, and the later row wins. |
| The key of a space's head, which was then rewritten | The rotten row showed as another space, and salvage failed on it. |
| The key of a row of the feed, which was then deleted | The rotten row showed as a mark of damage, and calls failed with "the data ends early". |

**The script then found a fourth, and the worst.** It still reported false losses, and dumps showed stale mirrors with the rotten key itself gone. I first guessed that later writes had put the tree back in order,
and then added the rule about the head, which mended only some runs. A trial with seven rows showed the cause: once SQLite's search has passed the key that it seeks, it takes the row where it ends for the match.
So `WHERE k = ?` could read, **or delete**, the rotten row in place of another, in any table. Reads and deletions now compare the row's key too (`SqliteSchema.WHERE_KEY`).

I did not count each deletion's rows, as the tester proposed: that misses the doubles.

**Cost.** Each read and deletion compares one more key, which I did not time. A salvage looks up every key, and needs room for a copy of a table that is out of order. Some rot in a mirror's key that reads used to pass over now asks for a salvage.

**Left.** A store in which the rotten row has already been deleted may still be told once of a page that it did not lose. A body whose key rots and stays in order was given up until [locks-3](locks-3-salvage-gave-up-intact-work.md). If a private row truly vanishes without trace while the index has rot too, 0.4.0 took it for deleted, unless a head named it. Now no row that only the user can replace is excused so, at the cost of a rare needless note (`RottenKeyTest.anIrreplaceableRowThatVanishesBesideRotInTheIndexIsNamed`).

**Tests.** `RottenKeyTest.inEachPartOfEachKindOfKeyInTheFileOneSalvageEndsIt` flips up to four bytes of each kind of key and mirror in the file, works on, and demands that one salvage ends it and loses nothing.
I saw it fail without the fix, and `theMirrorOfAPageThatWasSealedIsNoLoss` too. Once I ran it with all eight bits of each byte. `SqliteEngineTest` disorders each table, that of the bodies included; I saw its `aRowWithARottenKeyIsNeitherReadNorDeletedInPlaceOfAnother` fail first.
