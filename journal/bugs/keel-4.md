# keel-4: a removed tablet called a held report "saved", for good

**Found** by a tester of the core. The office removed a tablet and kept its report. A second removal, made at sea without that report, then held it for every member. The same came of an admission that fell with its author.

**Cause.** A former member reads no more. Its receipts, which it still gets in each sync, named the second removal, but it heeded that only as a member. They did not name a fallen admission at all.

**Fix.** A former member's receipt names the newest record that it may read. If it lacks that, it puts a notice of it in its own inbox, and so reads once more. What it may read now includes admissions that have fallen, with the space's removals.

I weighed asking about every former space in every sync. An inspector has dozens, and the storm would pay for them all.

**Tests.** `FormerMemberStoriesTest.oneWhoseWorkASecondRemovalHoldsCallsItHeld` and `soDoesOneWhoseAdmissionHasFallen`, which failed before.

**Left.** With nodes of 0.6.0, only the second removal is heard of.
