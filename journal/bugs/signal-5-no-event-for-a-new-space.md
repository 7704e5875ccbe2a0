# signal-5: no event named the documents of a new space

**Found** by the tester of the local API. A reader of the event stream was added to a space with three reports, and heard only of a fourth.

**Cause.** The stream listened to every space from the end of its feed. That is right only before the first event, after which the reader reads everything.

**Fix.** A space that comes later is listened to from its beginning. A very large one can end a slow reader's stream, as any backlog does.

**Test.** `LocalApiTest.eventsTellOfAShipmatesEditsAndOfNewSpacesAndTheFeedResumesFromThem`.
