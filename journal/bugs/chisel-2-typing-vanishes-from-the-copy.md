# chisel-2: Typing vanishes from the page and from Save a copy

**Found by** the tester of imports, forms and the app.

**How it showed.** With the app stopped, words that were typed beside a shipmate's edit went when the field was left. After the next key the copy lacked them too.

**Cause.** Only the field knew its own version, and forgot it on losing the caret. Any later edit there, or the removal of any row, dropped the editor's note of the text.

**Fix.** The editor keeps that version until the device has answered with it, and every field at its place shows and edits it. It follows its row, and is in the draft's value too.

**Test.** `TypingTogetherTest.unsentTypingBesideAnArrivalStaysInItsFieldAndInTheCopy`.
