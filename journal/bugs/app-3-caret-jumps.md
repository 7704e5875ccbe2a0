# app-3: the caret jumped when two people typed the same keys at one place

Status: fixed.

**Found by** the testers of the browser app. Two sentences that both started with `Frame` became
`Frame 12 is cracked.47 is sound. emarF`.

**Cause.** The page placed the caret by comparing the old text with the new. Between equal letters it cannot tell
whose is whose, so it put the caret into the shipmate's sentence.

**Fix.** The device knows each character's identity. With each read the page sends its version and its selection, and
gets back where that is now (`Document.follow`, `Caret`). If the selection has moved before the answer comes, it reads
again. Comparing words remains for text that was overwritten, such as a one-line field, where no character is the same.

**Cost.** While a text field has the focus, each read after a shipmate's edit rebuilds the version before it, as an
overtaken edit does.

**Tests.** In `SlipsTest`, both seen to fail first: `theCaretStaysBehindTheUsersOwnLettersBesideEqualOnesOfAShipmate`
and `theCaretFollowsItsLetterThoughAnEqualWordIsPutBeforeIt`.
