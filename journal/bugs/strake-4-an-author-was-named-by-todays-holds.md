# strake-4: an author was named by today's holds

Status: fixed in 0.6.0.

**Found** by a tester. Cy corrects 12 to 92, Bo corrects that to 15, and Ada overwrites the field. Cy's edit is then held. The card offered "Plate 1152 mm." by Bo.

**Cause.** To check an outcome, `Authorship` replayed its author's version with what is held now. That gives the very mix that it should catch. An admission does the same, the other way round.

**Fix.** `PastHolds` reads from each edit's seen mark what was held for its author. Only `merged` changes, which is in no id, snapshot or stored change.

| Outcome | Check |
| --- | --- |
| A whole text | It must equal the replay with the author's own holds. |
| A sentence's wording | It is merged if any edit of that text in its author's past was held or admitted since. A transcript has no held characters, so it cannot be replayed. This also calls some true wordings merged. |

**Tests.** `HeldAuthorshipTest` has the four cases, which failed first, and `OwnWordsStory` with holds and admissions.

| Code | Stories that named a false author |
| --- | --: |
| Before | 355 of 3,000 |
| With the author's own holds | 69 of 3,000 |
| Also reading the steps where an undo restored held work, whose outcomes had never been checked | 0 of 3,000, and 2 of the next 30,000 |

I had kept the shortcut that a string which nobody spliced is its author's. It is false with holds, since what shows is then credited to whoever undid or removed something. Seed 30138 was that, and the shortcut now needs a document that never had a hold.

Seed 5644 credited "107Frame 102 worn." to the author of "107". A hold had come between two of that author's splices, and brought back a rival string, which joined the text later. For the second splice nothing had been held or admitted since. So a wording is now merged if that is so for any splice in its past.
My first guess, an admission before the edit, left the seed failing. Calling every wording merged once a text has had a hold would also do, but takes the names off its cards for good.

**Cost.** In a document that ever had a hold, listing a conflict about a string reads the history once more. I did not time it.
