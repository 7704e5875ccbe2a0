# mooring-1: after a salvage, a count was one that nobody wrote

**Found** by the tester of the latest fixes. A tablet added 5 in a bundle that rotted, and then set the count to 100. When a shipmate brought the bundle back after the salvage, the count was 105, saved, with no conflict.

**Cause.** An unsealed edit behind a lost one was made again. The copy had not seen the lost edit, so it replaced nothing of it. This is the fifth bug of making edits again, after hatch-1, hatch-2, bilge-7 and [mooring-2](mooring-2-a-salvage-published-what-was-removed.md).

**Fix.** No edit of a value is made again. All are spelled out, and the document stays as it was before the lost edit. Only files are attached anew.

**Not chosen.** Making edits again behind a lost page, which never comes back. A test showed the same fault there: "seaworthy" was set again, and the "not " typed before it was only spelled out.

**Cost.** The later edits of that one document must all be entered by hand.

**Tests.** `SalvageTest.aSalvageLeavesAValueThatTheDocumentOnceHad` and `RandomSalvageTest.whatItsUserTookBackStaysAway`.
