# screen-6: Settling a figure deletes a separate sentence

**Found by** the tester of the app.

**How it showed.** One changed 12 to 9 and added "3 cracks found at frame 7."; the other changed it to 8. No option had both the 8
and the cracks.

**Cause.** A point before a figure or a small letter ends no sentence, and only whole sides were offered.

**Fix.** Each side is also offered with the stretches between such points that it lacks and another side has. What conflicts, and
what shows, stay the same.

**Test.** `SentenceConflictTest.eachFigureIsOfferedWithAnAddedSentenceThatTheRuleCannotTellApart`.

**Not taken.** Adding every stretch that a side lacks. That offered a lone "3", left over from an erased "1.3".

**Cost.** Such a card has more options. The fuller one is credited to the author of its disputed part.
