# index-7: false conflicts after a restored tablet was removed

**Found** by the tester of queries. A colleague corrected a long-saved figure, and a conflict offered the old one.

**Cause.** The restored tablet had sealed the change again, in a bundle that was then held. `Replay.merge` listed it as held though it was in effect, so later edits said that they had not seen it.

**Fix.** A held copy of a change that is in effect, or waits to be, is not listed.

**Test.** `OwnPastTest.aHeldCopyOfAnEditInEffectDoesNotMakeItUnseen`.

**Cost.** None known. Edits that already carry the wrong mark keep their conflicts until someone settles them.
