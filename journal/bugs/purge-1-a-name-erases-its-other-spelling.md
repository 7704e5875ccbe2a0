# purge-1: a name erased its other spelling too

**Found** by the tester of erasure. Of two documents from 0.1.0 whose names differ only in how an accent is composed, erasing the deleted one destroyed both.

**Cause.** `ErasedDocuments.named` gave every stored spelling.

**Fix.** It gives the one that the name opens, and refuses a third spelling that fits two.

**Test.** `SpellingsTest.anErasureTakesOnlyTheOneThatTheNameOpens`.
