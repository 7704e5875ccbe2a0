# davit-8: a cell was read as another choice

**Found** by a tester of the clients. `MΩ` was stored as `mΩ`, and the grade labelled 2 as the one whose value is 2.

**Cause.** The first choice whose value or label fitted in any case was taken.

**Fix.** Case is passed over only if no choice is spelled just so, and a cell that fits two choices is refused.

**Test.** `MisreadSheetsTest.aCellIsTheOneChoiceThatItSpells`, which failed before.

**Cost.** If one choice's label is another's value, that word cannot be imported.
