# purge-5: a salvaged tablet kept erased text

**Found** by the tester of erasure. A later salvage printed the name and text of a report that had since been erased.

**Cause.** What a salvage spells out or rescues was kept by space, and an erasure deletes rows by document.

**Fix.** Spelled-out lines get the document's id in their key. `SalvagedRemains` deletes an erased document's lines and rescued files, with each erasure and at each opening. Older rows are matched by name, so one of their lines stays if its name was lost, or could be a living document's.

**Test.** `ErasedRemainsTest.whatASalvageSpelledOutGoes`.
