# Concurrent strings were joined with no conflict

Status: fixed.

**Found by** the project's own record; the tester of known bugs wrote its script. Two tablets each wrote a verdict into one field and
corrected it by typing, or each typed into an empty string. The field then read `safeunsafe`, with no conflict.

**Cause.** Two writes that have both become shared text are the same mark, so they were no rivals. And two insertions clashed only if
they altered a number.

**Fix.** The value stays as it is, since it must not depend on the release.

- If a text holds several spliced strings, a conflict offers each with the typing that was done in it (`TextReview.joined`).
- Insertions clash if they run into one word, or are the same words at one place (`ThreeWay`).

**What failed.** A string that had been erased whole counted as one of several as soon as anyone typed who had seen it. `TwinsTest`
showed that. A string now counts only with characters of its own.

**Left.** Different whole words that two people type into one gap, such as `Sound.` and `Cracked.` into an empty string, both stay
with no conflict. That is how running notes merge, and the merge cannot tell such a field from notes. `set` and `put` do conflict.

**Cost.** Two people who type letters at the same spot at once get a conflict. Old documents may gain some.

**Tests.** `TextConflictTest.stringsThatWereWrittenAtOnceAndSplicedAreEachOffered`, and four more rows of
`changesToTheSameWordsOfferEachAuthorsVersion`.

**Taken back.** A conflict for any two who fill one empty text worked. But inspectors who begin the same blank notes are the demo's own story of a quiet merge, and `DemoTest` failed.
Nothing tells such notes from a verdict. `SentenceBoundsTest` has the case, expected to fail.
