# Admitted typing was in no conflict if a concurrent overwrite lay over it

Status: fixed.

**Found by** the tester of documents. Cy's typing was held. Ada had overwritten the notes without it, and Bo then overwrote them
again. Once the typing was admitted, nothing offered it.

**Cause.** `CoveredWork` compared the winners of its replays, and Ada's string won with the typing and without.

**Fix.** That of [documents-3](documents-3-edit-of-removed-row-lost.md). There an author has a change only if it is in the
past and was not held, so admitted work needs no rule of its own.

**Test.** `UnseenEditsTest.admittedTypingIsOfferedBehindTwoOverwrites`.
