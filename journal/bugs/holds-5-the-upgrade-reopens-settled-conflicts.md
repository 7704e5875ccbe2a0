# holds-5: the upgrade raises conflicts about admitted work that 0.2.0 had replaced knowingly

Status: no fix. No value changes, and nothing is lost.

**Found** by the tester of holds and snapshots. It is the price of [K2](k2-an-unmarked-edit-hides-admitted-work.md)'s fix: an earlier release's edit without a mark is taken to have missed admitted work, up to the next key epoch.
That is right for an edit of 0.1.0 before the admission, and wrong for one of 0.2.0 after it. Settled conflicts come back once.

**Why it stays.** All devices must decide alike, from the changes and the access records. I compared the two releases' formats: a plain edit, its bundle and its epoch are the same in both, and a bundle does not say which records its author had.
The tester proposed to spare a write that joins two rival heads, since 0.1.0 could not choose. But 0.1.0 follows held changes, so its blind write joins the same two heads. Sparing authors who once wrote a mark of 0.2.0 would help only in documents that have such a mark.
Without K2's fix, an admitted finding is hidden in silence, which is worse.

**Test.** `known-bugs/run holds-5`, which is expected to fail.
