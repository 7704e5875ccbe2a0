# chisel-4: A refused date settles a conflict

**Found by** the tester of imports, forms and the app.

**How it showed.** 04 31, typed into a disputed date, was refused, but the conflict was gone.

**Cause.** Dates on the way were stored, and the fix of [quill-5](quill-5-an-impossible-date-stores-another.md) then wrote the old one again. But a write cannot be taken back:
it has settled conflicts, and others may have seen or signed it.

**Fix.** A date is stored once, when its typing has ended: the field is left, Enter is pressed, the page is hidden, or no key has come for four seconds.
A pause never settles a conflict. Until then the badge says *Storing…* or *Not stored yet*. A refusal writes nothing, and names the date that stands.

**Test.** `OwnFormsTest.aDisputedDateIsSettledOnlyByOneThatIsFinished`. `OwnFormsTest.nothingOnTheWayToAnImpossibleDateIsStoredAndTheNextTapActs` replaces quill-5's test, which demanded a write on the way.

**Cost.** A browser that dies loses a date that was not stored yet, and shipmates' edits wait as long to show.
