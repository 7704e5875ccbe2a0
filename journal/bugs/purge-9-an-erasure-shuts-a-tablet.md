# purge-9: an erasure shut a tablet with one bad sector

**Found** by the tester of erasure. Once a report was erased whose photo shared a file with the bad sector, every command failed.

**Cause.** Emptying that file had to read every other body in it, and each process tried that before its first call. A full disk took the same path.

**Fix.** `LargeBodyEngine` moves what it can read, leaves an unreadable body in place, and overwrites the rest of the file. Any other failure of the store only puts the purge off: `Erasing` rolls its own work back, `status`, `sync` and `erasure confirm` warn, and each sync tries again.

Marking the body as damaged was not chosen. A read may fail only once, and the body may be the last copy.

**Cost.** Each opening overwrites that file again while the body stays there.

**Test.** `ErasedRemainsTest.aPurgeThatFailsIsToldOfAndShutsNothing`, and `LargeBodyEngineTest.aReadThatFailsOnceCostsNoBodyEvenWhileItsFileIsEmptied`, which used to expect the exception.
