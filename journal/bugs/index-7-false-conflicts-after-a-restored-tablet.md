# index-7: false conflicts after a restored tablet was removed

**Found** by the tester of queries. A colleague corrected a long-saved figure, and a conflict offered the old one.

**Cause.** The restored tablet had sealed the change again, in a bundle that was then held. `Replay.merge` listed it as held though it was in effect, so later edits said that they had not seen it.

**Fix.** A change is listed as held only if its first copy is: `Document.applyIfNew`. `StoredPast` had the same mistake, which would now have refused an undo as `HELD`.

**What failed.** The first fix also noted every waiting change as never held, and devices disagreed in `HostileMemberTest`. Those notes outlived a change of the access records.
So did the notes of changes that were sealed twice: a running device went on showing one after both copies were held. They are now dropped whenever the records change.

**Tests.** `OwnPastTest.aHeldCopyOfAnEditInEffectDoesNotMakeItUnseen` and `HostileMemberTest.aChangeThatWasSealedTwiceLosesItsEffectOnceBothCopiesAreHeld`.

**Cost.** None. A false conflict that an earlier release made stays until it is settled.
