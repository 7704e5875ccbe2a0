# `resolve` accepted a conflict that had changed

Status: fixed.

**Found by** the tester of documents. Ada listed a conflict over a finding that she had removed. A sync brought Cy's edit of it,
less deep than Bo's. Her choice was accepted, and Cy's edit was offered no more.

**Cause.** A conflict's id hashed one change for each outcome, the latest, and not the outcome.

**Fix.** `ConflictIds` hashes each outcome's value too. That alone is not enough, since a write to a place also ends the conflicts
inside it, and a deletion hides them. So an id also covers the other conflicts at or below its place, and a deletion's covers every
unseen edit. A choice in a text changes only the words that clash, so that id covers each clash's sides and not the rest of the text.

**Cost.** Ids differ from those of 0.2.0. After an edit inside a value that is in conflict, or a choice there, the conflicts must
be listed again.

**Tests.** `UnseenEditsTest.aChoiceIsRefusedOnceAnotherEditHasArrivedInside` and `aChoiceOfWordsOutlivesTypingElsewhereButNotAnotherClash`.
