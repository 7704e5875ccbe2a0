# mooring-3: Typing held back a sign-off along with the text

**Found by** the tester of the page's fixes, with mooring-4 and mooring-6.

**How it showed.** With the caret in a half-typed date, or in a finding that had been removed, Ctrl-Z amended a signed report. An erased report stayed on the screen, and the paper said *Saved* over outdated notes.

**Cause.** To keep a field still, the page stopped reading, or dropped what it read. A word on a keyboard takes a moment, but the fix for dates made that last for ever.

**Fix.** The page always reads. It keeps an answer that it may not show yet, and takes the lock from that. An erasure is never held back. The paper says when it is behind.

**Tests.** `WithheldVersionTest`, and `ErasedPageTest.aHalfTypedDateDoesNotKeepItOnTheScreen`. All failed without the fix.

**Cost.** One more read after each stored key while a word is being composed.
